-- The columns of the tables $1 whose default always gives one value: it is made of constants, casts, and the server's own immutable functions.
-- A cast through text counts only among plain types, since a time may be 'now'. A cast to money goes by the locale, as that type's text does.
SELECT attrelid, attnum
FROM pg_attribute a,
LATERAL (SELECT coalesce((SELECT adbin FROM pg_attrdef WHERE a.atthasdef AND (adrelid, adnum) = (a.attrelid, a.attnum)),
                         (SELECT typdefaultbin FROM pg_type WHERE oid = a.atttypid))::text OFFSET 0) AS d (tree)
WHERE attrelid = ANY ($1::oid[]) AND attnum > 0 AND attgenerated = '' AND tree IS NOT NULL
  AND tree !~ '\{(?!(CONST|FUNCEXPR|OPEXPR|RELABELTYPE|ARRAYEXPR|ARRAYCOERCEEXPR|CASETESTEXPR|ROWEXPR|COERCETODOMAIN|COERCEVIAIO) )'
  AND NOT (tree ~ 'COERCEVIAIO' AND EXISTS (
      SELECT FROM regexp_matches(tree, 'type (\d+)', 'g') AS found (oid) JOIN pg_type t ON t.oid = found.oid[1]::oid
      WHERE typtype <> 'e' AND typname NOT IN ('text', 'varchar', 'bpchar', 'json', 'jsonb', 'uuid', 'bool', 'int2', 'int4', 'int8', 'numeric')))
  AND NOT EXISTS (
      SELECT FROM regexp_matches(tree, 'funcid (\d+)', 'g') AS found (oid) JOIN pg_proc p ON p.oid = found.oid[1]::oid
      WHERE pronamespace <> 'pg_catalog'::regnamespace OR provolatile <> 'i' AND proname <> 'money')
