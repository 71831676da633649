-- The sequences that fill the columns of the tables $1. Where a default does more than call nextval, the
-- last two columns are the default and that call. Otherwise they are empty.
WITH columns AS (
    SELECT attrelid, attnum, attname, pg_get_expr(coalesce(adbin, typdefaultbin), 0) AS expression
    FROM pg_catalog.pg_attribute
    JOIN pg_catalog.pg_type t ON t.oid = atttypid
    LEFT JOIN pg_catalog.pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
    WHERE attrelid = ANY ($1::oid[]) AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
), names (sequence, name) AS ( -- to_regclass would fail in a schema that this user may not use
    SELECT oid, pg_catalog.unnest(ARRAY[oid::regclass::text, format('%s.%I', relnamespace::regnamespace, relname)])
    FROM pg_catalog.pg_sequence JOIN pg_catalog.pg_class ON oid = seqrelid
), calls AS (
    SELECT DISTINCT attrelid, attname, expression, found[1] AS call, sequence
    FROM columns, regexp_matches(expression, $$(nextval\(\(?'((?:[^']|'')*)'::(?:text\)::)?regclass\))$$, 'g') AS found
    JOIN names ON name = replace(found[2], $$''$$, $$'$$)
)
SELECT attrelid, attname::text, sequence, sequence::regclass::text,
       CASE WHEN expression = call THEN '' ELSE expression END, CASE WHEN expression = call THEN '' ELSE call END
FROM calls
UNION ALL
-- An identity, or a sequence that a column owns and that a trigger or the application draws on.
SELECT attrelid, attname::text, seqrelid, seqrelid::regclass::text, '', ''
FROM columns
JOIN pg_catalog.pg_depend ON (classid, refclassid, refobjid, refobjsubid) = ('pg_class'::regclass, 'pg_class'::regclass, attrelid, attnum)
JOIN pg_catalog.pg_sequence ON seqrelid = objid
WHERE (attrelid, attname, seqrelid) NOT IN (SELECT attrelid, attname, sequence FROM calls)
