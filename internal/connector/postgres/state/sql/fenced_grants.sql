-- The grants on the relations $1 that would let someone past the guards: COPY TO has no plan and no trigger, and an owner can
-- disable a trigger. They are those of PUBLIC, and of each role that a fenced user can act as. The users $2 may read.
-- It follows a WITH that has shared_readers. Most tables have the same list of rights, which is taken apart once.
, lists AS (
    SELECT array_agg(c.oid) AS objects, attnum, c.relowner AS owner, c.relkind, acl
    FROM pg_catalog.unnest($1::oid[]) AS wanted (oid) JOIN pg_catalog.pg_class c USING (oid),
    LATERAL (SELECT 0::int2, coalesce(relacl, acldefault('r', relowner))
             UNION ALL
             SELECT attnum, attacl FROM pg_catalog.pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND attacl IS NOT NULL AND NOT attisdropped
    ) AS own (attnum, acl)
    GROUP BY attnum, c.relowner, c.relkind, acl
), grants AS (
    SELECT objects, attnum, owner, g.* FROM lists, aclexplode(acl) AS g
    WHERE (g.privilege_type IN ('SELECT', 'INSERT') OR g.privilege_type = 'TRUNCATE' AND g.grantee = owner)
      -- Up to PostgreSQL 18, COPY TO refuses a partitioned table. So its owner can keep SELECT, which CREATE TABLE (LIKE) needs for a new partition.
      AND NOT (relkind = 'p' AND g.privilege_type = 'SELECT' AND g.grantee = owner AND current_setting('server_version_num')::int < 190000)
), fenced (role) AS MATERIALIZED (
    SELECT role FROM (SELECT grantee FROM grants UNION SELECT grantor FROM grants) AS named (role)
    WHERE role = 0 OR role <> quote_ident(current_user)::regrole AND CASE
        WHEN pg_get_userbyid(role) = ANY ($2::text[]) THEN role IN (SELECT reader FROM shared_readers)
        -- These two spare a question about every user. The second is a shut gate: see gates.sql.
        WHEN role IN (SELECT oid FROM pg_catalog.pg_roles WHERE rolcanlogin AND NOT rolsuper) THEN true
        WHEN pg_get_userbyid(role)::text ^@ 'tidemark_gate_'
             AND role NOT IN (SELECT roleid FROM pg_catalog.pg_auth_members WHERE member <> quote_ident(current_user)::regrole) THEN false
        ELSE EXISTS (
            SELECT FROM pg_catalog.pg_roles u
            WHERE u.rolcanlogin AND NOT u.rolsuper AND u.rolname <> ALL (current_user::text || $2::text[]) AND pg_has_role(u.oid, role, 'MEMBER')) END
)
SELECT pg_catalog.unnest(objects) AS object, attnum, grantee, is_grantable AS grantable, array_agg(privilege_type ORDER BY privilege_type) AS privileges,
       nullif(grantor, owner) AS passed_on_by, owner
FROM grants
WHERE grantee IN (SELECT role FROM fenced) OR grantor <> owner AND grantor IN (SELECT role FROM fenced)
GROUP BY attnum, owner, grantee, grantor, is_grantable, objects
