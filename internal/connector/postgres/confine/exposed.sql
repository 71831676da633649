-- The functions that a write to the tables $1 can reach, and that would run with more rights than their owner has.
-- Plain defaults count if $2 holds. A table whose owner has all of this user's rights has chosen to trust them.
-- One whose owner may make no temporary object cannot be confined, and is left out unless $2 is null.
WITH RECURSIVE untrusted AS NOT MATERIALIZED (
    SELECT oid FROM pg_proc
    WHERE oid >= '16384'::oid AND NOT prosecdef AND prolang > '13'::oid -- not the server's own, and not in C
      AND NOT pg_has_role(proowner, session_user, 'MEMBER'::text)
), reach (root, classid, objid) AS (
    SELECT oid, tableoid, oid FROM pg_class
    WHERE oid = ANY ($1::oid[]) AND NOT pg_has_role(relowner, session_user, 'MEMBER'::text) AND EXISTS (TABLE untrusted)
      AND ($2::boolean IS NULL OR has_database_privilege(relowner, current_database()::text, 'TEMPORARY'::text) OR current_setting('is_superuser'::text) = 'on')
    UNION
    SELECT root, next.* FROM reach, LATERAL (
        SELECT * FROM (
            SELECT classid, inhrelid FROM pg_inherits WHERE inhparent = objid
            UNION ALL SELECT classid, indexrelid FROM pg_index WHERE indrelid = objid AND (indexprs IS NOT NULL OR indpred IS NOT NULL)
            UNION ALL SELECT tableoid, oid FROM pg_constraint WHERE conrelid = objid AND contype = 'c'
            UNION ALL SELECT tableoid, oid FROM pg_trigger WHERE tgrelid = objid AND tgenabled IN ('A', 'R') AND NOT starts_with(tgname::text, 'tidemark_fence'::text)
            UNION ALL SELECT 'pg_type'::regclass::oid, atttypid FROM pg_attribute WHERE attrelid = objid AND atttypid >= '16384'::oid
            UNION ALL SELECT d.tableoid, d.oid FROM pg_attrdef d JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
                      WHERE adrelid = objid AND ($2::boolean OR attgenerated <> '')
        ) AS parts WHERE reach.classid = 'pg_class'::regclass::oid
        UNION ALL SELECT tableoid, oid FROM pg_constraint WHERE classid = 'pg_type'::regclass::oid AND contypid = objid
        UNION ALL SELECT 'pg_class'::regclass::oid, typrelid FROM pg_type WHERE classid = 'pg_type'::regclass::oid AND oid = objid AND typtype = 'c'
        UNION ALL SELECT refclassid, refobjid FROM pg_depend d WHERE (d.classid, d.objid) = (reach.classid, reach.objid)
                  AND refclassid = ANY ('{pg_proc, pg_operator, pg_type}'::regclass[]::oid[])
    ) AS next
)
SELECT root, objid FROM reach WHERE classid = 'pg_proc'::regclass::oid AND EXISTS (SELECT FROM untrusted WHERE oid = objid)
