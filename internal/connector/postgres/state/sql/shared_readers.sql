-- The readers, of the users $2, whose rights a fenced user can use. Whoever made a role is a member of it, with no such use.
SELECT r.oid AS reader, u.oid AS sharer FROM pg_catalog.pg_roles r, pg_catalog.pg_roles u
WHERE r.rolname = ANY ($2::text[]) AND u.rolcanlogin AND NOT u.rolsuper AND u.rolname <> ALL (current_user::text || $2::text[])
  AND CASE WHEN pg_has_role(u.oid, r.oid, 'MEMBER') THEN EXISTS (
      SELECT FROM pg_catalog.pg_roles taken WHERE pg_has_role(taken.oid, r.oid, 'USAGE')
      AND pg_has_role(u.oid, taken.oid, CASE WHEN current_setting('server_version_num')::int >= 160000 THEN 'SET' ELSE 'MEMBER' END)) END
  -- A managed service's administrator is trusted as a superuser is.
  AND NOT EXISTS (SELECT FROM pg_catalog.pg_roles admin
                  WHERE admin.rolname IN ('rds_superuser', 'cloudsqlsuperuser', 'azure_pg_admin') AND pg_has_role(u.oid, admin.oid, 'MEMBER'))
