-- What keeps the exposed functions of the tables $1 from running as those tables' owners.
SELECT format('the functions of the tables of %s are run with its rights, for which it and the migration''s user must be able to make temporary objects', relowner::regrole),
       format('GRANT TEMPORARY ON DATABASE %I TO %s, %I', current_database(), relowner::regrole, current_user)
FROM exposed JOIN pg_class ON oid = root
WHERE NOT has_database_privilege(relowner, current_database(), 'TEMPORARY')
UNION
SELECT format('the function %s seems to read %s, and replay would run it as %s, who may not read that table after a cutover', routine::regprocedure, other.oid::regclass, own.relowner::regrole),
       format('ALTER FUNCTION %s OWNER TO %I; -- once you trust it with that user''s rights', routine::regprocedure, current_user)
FROM exposed JOIN pg_class own ON own.oid = root JOIN pg_proc p ON p.oid = routine,
     regexp_matches(coalesce(pg_get_function_sqlbody(p.oid), prosrc), '\m(?:FROM|JOIN)\s+(?:ONLY\s+)?(?:"?\w+"?\.)?"?(\w+)', 'gi') AS named,
     pg_class other
WHERE other.oid = ANY ($1::oid[]) AND other.relname::text IN (named[1], lower(named[1]))
ORDER BY 1
