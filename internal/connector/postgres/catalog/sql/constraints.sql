-- The foreign keys, checks, triggers and rewriting rules of the tables $1 and their partitions, and their generated columns.
-- A table's own check and a generated column come with their expression, and with the number of each column by the name that it has there.
WITH RECURSIVE tree (root, member) AS (
    SELECT root, root FROM unnest($1::oid[]) AS root
    UNION ALL
    SELECT tree.root, i.inhrelid FROM tree JOIN pg_inherits i ON i.inhparent = tree.member
), found (root, kind, name, expression, not_valid, events) AS (
    SELECT root, CASE contype WHEN 'f' THEN 'foreign key' ELSE 'check' END, conname::text, CASE WHEN member = root THEN conbin END, NOT convalidated, 0
    FROM tree JOIN pg_constraint c ON conrelid = member
    WHERE contype IN ('f', 'c') AND conparentid = 0 AND (conislocal OR member = root) AND NOT conname ^@ 'tidemark_'
      AND to_jsonb(c) -> 'conenforced' IS DISTINCT FROM 'false' -- which came with PostgreSQL 18
    UNION ALL
    -- A partition's own NOT NULL has no name before PostgreSQL 18.
    SELECT root, 'check', concat(relname, '.', a.attname, '.not_null') COLLATE "C", NULL, false, 0
    FROM tree JOIN pg_class c ON c.oid = member JOIN pg_inherits ON inhrelid = member
    JOIN pg_attribute a ON a.attrelid = member JOIN pg_attribute above ON (above.attrelid, above.attname) = (inhparent, a.attname)
    WHERE member <> root AND a.attnum > 0 AND a.attnotnull AND NOT above.attnotnull
    UNION ALL
    -- An index refuses a row, as a check does, if its expression fails: in parsing a value, in a division, in a function of the application's,
    -- or by an overflow. One that can only overflow, and does so for any row of the table, comes as an 'index' with its expressions.
    SELECT root, CASE WHEN plain THEN 'index' ELSE 'check' END, relname, CASE WHEN plain THEN indexprs END, false, 0
    FROM tree JOIN pg_index ON indrelid = member JOIN pg_class c ON c.oid = indexrelid, concat(indexprs, indpred) AS nodes,
    LATERAL (SELECT coalesce(bool_or(CASE WHEN pronamespace = 'pg_catalog'::regnamespace THEN prosrc ~ '(div|mod)$|^jsonb_(bool|numeric|int.|float.|array_length)$'
                                          ELSE prolang NOT IN (12, 13) END), false) -- internal and C, whose OIDs are fixed
                    OR nodes ~ ':resulttype (?!(25|1043) )\d+ :resultcollid \d+ :coerceformat|\{COERCETODOMAIN ',
                    bool_or(prosrc ~ '^(int\d+(pl|mi|mul|um|abs)|i4toi2|int8[24]|numeric_int.|[df]toi.)$')
             FROM regexp_matches(nodes, ':(?:op)?funcid (\d+)', 'g') AS called, LATERAL (SELECT * FROM pg_proc WHERE oid = called[1]::oid OFFSET 0) AS p) AS may (fail, overflow),
    LATERAL (SELECT NOT fail AND indpred IS NULL AND member = root) AS form (plain)
    WHERE nodes <> '' AND indisready AND NOT indisunique AND NOT indisexclusion AND NOT relispartition AND (fail OR overflow)
    UNION ALL
    SELECT root, 'trigger', tgname, NULL, false, tgtype FROM tree JOIN pg_trigger ON tgrelid = member
    WHERE NOT tgisinternal AND tgenabled IN ('O', 'A') AND NOT tgname ^@ 'tidemark_'
    UNION ALL
    SELECT root, 'trigger', rulename, NULL, false, -1 FROM tree JOIN pg_rewrite ON ev_class = member WHERE ev_enabled IN ('O', 'A')
    UNION ALL
    SELECT attrelid, 'generated column', attname, adbin, false, 0
    FROM pg_attribute JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE attrelid = ANY ($1::oid[]) AND attgenerated <> ''
)
SELECT root, kind, name::text, CASE WHEN expression::text !~ ':varattno -' THEN coalesce(pg_get_expr(expression, namer), '') ELSE '' END, not_valid, events, -- a view has no system columns
       (SELECT jsonb_object_agg(attname, attnum) FROM pg_attribute WHERE expression IS NOT NULL AND attrelid = namer AND attnum BETWEEN 1 AND own.relnatts)
FROM found
JOIN pg_class own ON own.oid = root,
-- Printing locks the relation that it takes the columns' names from, and would wait for an ALTER TABLE. So it takes those of a wide view that nobody locks.
LATERAL (SELECT CASE WHEN own.relnatts <= relnatts THEN oid ELSE root END FROM pg_class WHERE relname = 'routines' AND relnamespace = 'information_schema'::regnamespace) AS names (namer)
ORDER BY root, kind, name
