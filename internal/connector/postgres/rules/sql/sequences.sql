-- The sequences that fill the columns of the tables $1. Where a default does more than call nextval, the columns expression
-- and call are the default and that call. Otherwise they are empty. The sequence is 0 if a function hides which it is.
WITH columns AS (
    SELECT attrelid, attnum, attname, atttypid, pg_attrdef.oid AS default_oid, pg_get_expr(coalesce(adbin, typdefaultbin), 0) AS expression
    FROM pg_catalog.pg_attribute
    JOIN pg_catalog.pg_type t ON t.oid = atttypid
    LEFT JOIN pg_catalog.pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
    WHERE attrelid = ANY ($1::oid[]) AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
), names (sequence, name) AS ( -- to_regclass would fail in a schema that this user may not use
    SELECT oid, pg_catalog.unnest(ARRAY[CASE WHEN place = min(place) OVER (PARTITION BY relname) THEN quote_ident(relname) END, format('%s.%I', relnamespace::regnamespace, relname)])
    FROM pg_catalog.pg_sequence JOIN pg_catalog.pg_class ON oid = seqrelid,
         array_position(current_setting('tidemark.own_schemas')::name[], (SELECT nspname FROM pg_namespace WHERE oid = relnamespace)) AS place
), patterns (draws, assigned) AS (
    VALUES ($$nextval\s*\(\s*'((?:[^']|'')*)'(?:::regclass)?\s*\)$$, $$\mNEW\.(\w+|"[^"]+")$$)
), drawn (attrelid, attname, expression, call, name) AS (
    -- A function of a default that only returns a sequence's next number counts as the call to nextval.
    SELECT attrelid, attname, expression, format('%s()', p.oid::regproc), found[1]
    FROM columns
    JOIN pg_catalog.pg_depend ON (classid, objid, refclassid) = ('pg_attrdef'::regclass, default_oid, 'pg_proc'::regclass)
    JOIN pg_catalog.pg_proc p ON p.oid = refobjid AND pronargs = 0, patterns,
    regexp_match(coalesce(pg_get_function_sqlbody(p.oid), prosrc),
                 '^\s*(?:BEGIN\s+(?:ATOMIC\s+)?)?(?:RETURN|SELECT)\s+' || draws || '(?:\s+AS\s+\w+)?[\s;]*(?:END[\s;]*)?$', 'i') AS found
    UNION ALL
    -- A trigger that does nothing but give a column a sequence's next number, in every inserted row or in those that lack one.
    -- Under any other condition, or beside another sequence, the column's numbers need not be this one's.
    SELECT attrelid, attname, '', '', assignment.name
    FROM pg_catalog.pg_trigger t JOIN pg_catalog.pg_proc p ON p.oid = tgfoid, patterns,
    regexp_match(prosrc, '^\s*BEGIN\s+(?:IF\s+' || assigned || '\s+IS\s+NULL\s+THEN\s+)?([^;]*);\s*(?:END\s+IF\s*;\s*)?RETURN\s+NEW\s*;\s*END[\s;]*$', 'i') AS body,
    LATERAL (
        SELECT found[1], found[3], found[2]
        FROM regexp_match(body[2], '^\s*' || assigned || '\s*:?=\s*(?:coalesce\s*\(\s*' || assigned || '\s*,\s*)?' || draws || '[\s)]*$', 'i') AS found
        UNION SELECT found[2], found[1], NULL FROM regexp_match(body[2], '^\s*SELECT\s+' || draws || '\s+INTO\s+' || assigned || '\s*$', 'i') AS found
    ) AS assignment (field, name, unless), columns
    WHERE tgrelid = attrelid AND tgtype & 7 = 7 AND tgqual IS NULL AND tgenabled IN ('O', 'A') AND coalesce(expression !~ 'nextval', true)
      AND attname = ALL (SELECT CASE WHEN word LIKE '"%' THEN btrim(word, '"') ELSE lower(word) END
                         FROM unnest(ARRAY[field, coalesce(unless, field), coalesce(body[1], field)]) AS word)
      AND NOT EXISTS (SELECT FROM pg_catalog.pg_trigger other JOIN pg_catalog.pg_proc f ON f.oid = other.tgfoid
                      WHERE other.tgrelid = attrelid AND other.oid <> t.oid AND other.tgtype & 7 = 7 AND f.prosrc ~* '\mnextval\M')
), calls AS (
    SELECT attrelid, attname, expression, call, sequence
    FROM drawn JOIN names ON names.name IN (drawn.name, lower(drawn.name)) JOIN pg_catalog.pg_class c ON c.oid = sequence
    WHERE pg_has_role(relowner, 'USAGE') AND has_schema_privilege(relnamespace, 'USAGE') -- check asks for no rights on these
    UNION
    SELECT attrelid, attname, expression, found[1] AS call, sequence
    FROM columns, regexp_matches(expression, $$(nextval\(\(?'((?:[^']|'')*)'::(?:text\)::)?regclass\))$$, 'g') AS found
    JOIN names ON name = replace(found[2], $$''$$, $$'$$)
), fillers (attrelid, attname, sequence, name, drawn, expression, call) AS (
    SELECT attrelid, attname, sequence, sequence::regclass::text, true,
           CASE WHEN expression = call THEN '' ELSE expression END, CASE WHEN expression = call THEN '' ELSE call END
    FROM calls
    UNION ALL
    SELECT attrelid, attname, 0::oid, format('behind %s', p.oid::regprocedure), true, '', ''
    FROM columns
    JOIN pg_catalog.pg_depend ON (classid, objid, refclassid) = ('pg_attrdef'::regclass, default_oid, 'pg_proc'::regclass)
    JOIN pg_catalog.pg_proc p ON p.oid = refobjid
    WHERE coalesce(pg_get_function_sqlbody(p.oid), prosrc) ~* '\mnextval\M' AND (attrelid, attname) NOT IN (SELECT attrelid, attname FROM calls)
      AND NOT EXISTS (SELECT FROM pg_catalog.pg_depend d JOIN pg_catalog.pg_sequence ON seqrelid = d.objid
                      WHERE (d.classid, d.refobjid, d.refobjsubid) = ('pg_class'::regclass, attrelid, attnum))
    UNION ALL
    -- An identity, or a sequence that a column owns and that a trigger or the application draws on.
    SELECT attrelid, attname, seqrelid, seqrelid::regclass::text, false, '', ''
    FROM columns
    JOIN pg_catalog.pg_depend ON (classid, refclassid, refobjid, refobjsubid) = ('pg_class'::regclass, 'pg_class'::regclass, attrelid, attnum)
    JOIN pg_catalog.pg_sequence ON seqrelid = objid
    WHERE (attrelid, attname, seqrelid) NOT IN (SELECT attrelid, attname, sequence FROM calls)
)
SELECT attrelid, attnum, attname::text, sequence, name, drawn, f.expression, call, (
    WITH RECURSIVE beneath (type, base) AS (
        SELECT oid, typbasetype FROM pg_catalog.pg_type WHERE oid = atttypid
        UNION ALL SELECT oid, typbasetype FROM pg_catalog.pg_type JOIN beneath ON oid = base)
    SELECT pg_catalog.format_type(type, -1) FROM beneath WHERE base = 0)
FROM fillers f JOIN columns USING (attrelid, attname)
ORDER BY attrelid, attnum, sequence
