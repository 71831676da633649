-- The grants on the relations $1 that would let someone past the guards: COPY TO has no plan and no trigger, and an owner can
-- disable a trigger. They are those of PUBLIC, and of each role that a fenced user can act as. The users $2 may read.
WITH grants AS (
    SELECT c.oid AS object, lists.attnum, c.relowner AS owner, g.*
    FROM pg_catalog.unnest($1::oid[]) AS wanted (oid) JOIN pg_catalog.pg_class c USING (oid),
    LATERAL (SELECT 0::int2, coalesce(relacl, acldefault('r', relowner))
             UNION ALL
             SELECT attnum, attacl FROM pg_catalog.pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND attacl IS NOT NULL AND NOT attisdropped
    ) AS lists (attnum, acl), aclexplode(acl) AS g
    WHERE (g.privilege_type IN ('SELECT', 'INSERT') OR g.privilege_type = 'TRUNCATE' AND g.grantee = c.relowner)
      -- Up to PostgreSQL 18, COPY TO refuses a partitioned table. So its owner can keep SELECT, which CREATE TABLE (LIKE) needs for a new partition.
      AND NOT (c.relkind = 'p' AND g.privilege_type = 'SELECT' AND g.grantee = c.relowner AND current_setting('server_version_num')::int < 190000)
), fenced (role) AS MATERIALIZED (
    SELECT role FROM (SELECT grantee FROM grants UNION SELECT grantor FROM grants) AS named (role)
    WHERE role = 0 OR role <> quote_ident(current_user)::regrole AND EXISTS (
        SELECT FROM pg_catalog.pg_roles u
        WHERE u.rolcanlogin AND NOT u.rolsuper AND u.rolname <> ALL (current_user::text || $2::text[]) AND pg_has_role(u.oid, role, 'MEMBER'))
)
SELECT object, attnum, grantee, is_grantable AS grantable, array_agg(privilege_type ORDER BY privilege_type) AS privileges,
       nullif(grantor, owner) AS passed_on_by
FROM grants
WHERE grantee IN (SELECT role FROM fenced) OR grantor <> owner AND grantor IN (SELECT role FROM fenced)
GROUP BY object, attnum, owner, grantee, grantor, is_grantable
