-- What keeps the exposed functions of the tables $1 from running as those tables' owners.
SELECT DISTINCT format('the functions of the tables of %s are run with its rights, for which it and the migration''s user must be able to make temporary objects', relowner::regrole),
       format('GRANT TEMPORARY ON DATABASE %I TO %s, %I', current_database(), relowner::regrole, current_user)
FROM exposed JOIN pg_class ON oid = root
WHERE NOT has_database_privilege(relowner, current_database(), 'TEMPORARY') AND current_setting('is_superuser') = 'off'
ORDER BY 1
