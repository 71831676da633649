-- Every grant through which the users $2 can read or write the relations $1: directly, or through a view or a
-- SECURITY DEFINER function whose owner would still be able to.
WITH RECURSIVE reach (role) AS (
    SELECT 0::oid
    UNION
    SELECT r.oid FROM pg_catalog.pg_roles r, pg_catalog.pg_roles u
    WHERE u.rolname = ANY ($2::text[]) AND pg_has_role(u.oid, r.oid, 'MEMBER')
), readers (oid, is_view) AS (
    SELECT pg_catalog.unnest($1::oid[]), false
    UNION
    SELECT w.ev_class, true
    FROM readers
    JOIN pg_catalog.pg_depend d ON (d.refclassid, d.refobjid) = ('pg_catalog.pg_class'::regclass, readers.oid)
    JOIN pg_catalog.pg_rewrite w ON (d.classid, d.objid) = ('pg_catalog.pg_rewrite'::regclass, w.oid)
    JOIN pg_catalog.pg_class v ON v.oid = w.ev_class AND v.relkind = 'v'
), relations AS (
    SELECT c.oid, c.relowner, c.relacl FROM readers JOIN pg_catalog.pg_class c USING (oid)
    WHERE NOT is_view OR c.relowner NOT IN (SELECT role FROM reach)
), lists (kind, object, attnum, owner, acl) AS (
    SELECT 'TABLE', oid, 0::int2, relowner, coalesce(relacl, acldefault('r', relowner)) FROM relations
    UNION ALL
    SELECT 'TABLE', r.oid, a.attnum, r.relowner, a.attacl
    FROM relations r JOIN pg_catalog.pg_attribute a ON a.attrelid = r.oid AND a.attacl IS NOT NULL AND NOT a.attisdropped
    UNION ALL
    SELECT 'ROUTINE', p.oid, 0::int2, p.proowner, coalesce(p.proacl, acldefault('f', p.proowner))
    FROM pg_catalog.pg_proc p
    WHERE p.prosecdef AND p.prorettype NOT IN ('trigger'::regtype, 'event_trigger'::regtype)
      AND p.proowner NOT IN (SELECT role FROM reach)
      AND NOT EXISTS (SELECT FROM pg_catalog.pg_depend WHERE (classid, objid, deptype) = (p.tableoid, p.oid, 'e'))
      AND EXISTS (SELECT FROM readers WHERE has_any_column_privilege(p.proowner, readers.oid, 'SELECT'))
)
SELECT kind, object, attnum, g.grantee, g.is_grantable, array_agg(g.privilege_type ORDER BY g.privilege_type) AS privileges,
       CASE WHEN g.grantor <> owner THEN 'passed on' WHEN NOT pg_has_role(owner, 'USAGE') THEN 'not owner' END AS obstacle
FROM lists, aclexplode(acl) AS g
WHERE g.privilege_type IN ('SELECT', 'INSERT', 'UPDATE', 'DELETE', 'TRUNCATE', 'EXECUTE')
  AND (g.grantee IN (SELECT role FROM reach) OR g.grantor <> owner AND g.grantor IN (SELECT role FROM reach))
GROUP BY kind, object, attnum, owner, g.grantee, g.grantor, g.is_grantable
