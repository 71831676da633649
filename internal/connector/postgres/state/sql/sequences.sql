-- The runs of numbers that the target has given out in each sequence's column. Lanes have rows of their own, and never wait for each other.
CREATE TABLE IF NOT EXISTS _tidemark.sequence_marks (
    stream   int    NOT NULL,
    lane     int    NOT NULL,
    sequence oid    NOT NULL,
    low      bigint NOT NULL,
    high     bigint NOT NULL
) WITH (fillfactor = 50);
DROP FUNCTION IF EXISTS _tidemark.move_sequences, _tidemark.raise_sequence, _tidemark.outside_use, _tidemark.empty_sequence_caches;
DROP VIEW IF EXISTS _tidemark.sequence_goals, _tidemark.marks_by_sequence; -- they stand in the way of the ALTER, and are made again below
-- A band has the numbers at about one distance from the sequence. The column can hold those from lowest to highest.
ALTER TABLE _tidemark.sequence_marks
    ADD IF NOT EXISTS band int NOT NULL DEFAULT 0, ADD IF NOT EXISTS lowest bigint, ADD IF NOT EXISTS highest bigint,
    ADD IF NOT EXISTS relation regclass NOT NULL DEFAULT 0, ADD IF NOT EXISTS attribute int NOT NULL DEFAULT 0,
    -- A dump gives the table another OID and closes the gaps between its columns' numbers. The column is then known by its name.
    ADD IF NOT EXISTS seen_table oid, ADD IF NOT EXISTS seen_name name,
    -- How many numbers repairs have brought, on which the operator has yet to rule. Repairs have marks of their own, under negative lanes.
    ADD IF NOT EXISTS repaired bigint NOT NULL DEFAULT 0,
    ALTER low TYPE bigint, ALTER high TYPE bigint, -- which drops the statistics that an earlier format had of them
    ALTER sequence TYPE regclass, DROP CONSTRAINT IF EXISTS sequence_marks_pkey, ADD PRIMARY KEY (stream, lane, sequence, relation, attribute, band);
-- Earlier formats did not name the column. It is most likely the sequence's owner.
UPDATE _tidemark.sequence_marks SET relation = refobjid, attribute = refobjsubid FROM pg_depend
WHERE relation::oid = 0 AND (classid, objid, refclassid) = ('pg_class'::regclass, sequence, 'pg_class'::regclass) AND refobjsubid > 0;

-- The columns that sequences have filled since the side was closed. Their rows outlive them, so a table that takes the name inherits their marks.
CREATE TABLE IF NOT EXISTS _tidemark.counters (
    relation    regclass,
    column_name name,
    sequence    regclass,
    table_name  text NOT NULL,
    -- What the default makes of some numbers, unless the column holds them as they are.
    samples     jsonb,
    -- The sequence's direction, and the last number that it has given. That is null until the table's rows are known to be counted.
    way         int NOT NULL,
    given       numeric,
    PRIMARY KEY (relation, column_name, sequence)
);
-- The numbers that the column had ahead of its sequence at the cutover.
ALTER TABLE _tidemark.counters ADD IF NOT EXISTS imported int8multirange;
ALTER TABLE _tidemark.counters ALTER imported SET STATISTICS 0;

-- Each numbered column of a table that has had a name, with the sequence that now fills it in a later table of that name.
CREATE OR REPLACE VIEW _tidemark.heirs AS
SELECT was.relation, was.column_name, was.sequence, was.table_name, was.samples, was.way, was.given, heir.relation AS heir_relation, heir.sequence AS heir
FROM _tidemark.counters was JOIN _tidemark.counters heir USING (table_name, column_name, way)
WHERE heir.relation <> was.relation AND heir.table_name = (SELECT name FROM _tidemark.present WHERE root = heir.relation);

-- What a column owns or its default names. Its sequences are among those.
CREATE OR REPLACE FUNCTION _tidemark.fillers(relation oid, number int) RETURNS SETOF oid LANGUAGE sql STABLE
BEGIN ATOMIC
    SELECT objid FROM pg_depend WHERE (refclassid, refobjid, refobjsubid, classid) = ('pg_class'::regclass, relation, number, 'pg_class'::regclass)
    UNION SELECT refobjid FROM pg_attrdef d, LATERAL ( -- stale statistics would make a plain join compare each default with every other
        SELECT refobjid FROM pg_depend WHERE (classid, objid, refclassid) = ('pg_attrdef'::regclass, d.oid, 'pg_class'::regclass) OFFSET 0) AS named
    WHERE (adrelid, adnum) = (relation, number);
END;

-- A mark holds for its own sequence, and for any that has come to fill its column since, as when a serial becomes an identity.
-- An heir must also pass all that its forerunner had given. A column that has been widened no longer has the limits of its earlier marks.
CREATE VIEW _tidemark.marks_by_sequence AS
SELECT filler.sequence, low, high, min(lowest) FILTER (WHERE narrow) OVER of_column AS lowest, max(highest) FILTER (WHERE narrow) OVER of_column AS highest,
       relation, m.sequence AS marked, repaired
FROM _tidemark.sequence_marks m
LEFT JOIN pg_attribute a ON (attrelid, attname) = (relation, seen_name) AND attrelid <> seen_table,
LATERAL (SELECT m.sequence::oid UNION SELECT * FROM _tidemark.fillers(relation, coalesce(attnum, attribute))) AS filler (sequence),
LATERAL (SELECT NOT EXISTS (SELECT FROM pg_attribute now WHERE (now.attrelid, now.attnum) = (relation, coalesce(a.attnum, attribute))
                            AND now.atttypid IN ('int8'::regtype, 'numeric'::regtype))) AS still (narrow)
WINDOW of_column AS (PARTITION BY filler.sequence, relation, attribute)
UNION ALL
SELECT heir, low, high, lowest, highest, m.relation, m.sequence, repaired FROM _tidemark.sequence_marks m
JOIN _tidemark.heirs h ON (h.relation, h.column_name, h.sequence) = (m.relation, m.seen_name, m.sequence)
UNION ALL
SELECT heir, CASE WHEN way > 0 THEN seqmin ELSE given END, CASE WHEN way > 0 THEN given ELSE seqmax END, NULL, NULL, relation, sequence, 0
FROM _tidemark.heirs JOIN pg_sequence ON seqrelid = heir WHERE given IS NOT NULL AND (heir <> sequence OR NOT seqcycle);

-- Unlike pg_sequence_last_value, it has an answer for a sequence that was restarted and not yet used.
CREATE OR REPLACE FUNCTION _tidemark.last_value(sequence regclass, OUT value bigint) LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE pg_catalog.format('SELECT last_value FROM %s', sequence) INTO value;
END $$;

-- Any ALTER gives a sequence a new file, and a session then forgets the values that it had taken ahead. Null chooses all.
CREATE FUNCTION _tidemark.empty_sequence_caches(chosen oid[] DEFAULT NULL) RETURNS void LANGUAGE plpgsql SET lock_timeout = '20ms' AS $$
DECLARE s pg_sequence;
BEGIN
    FOR s IN SELECT * FROM pg_sequence WHERE seqcache > 1 AND seqrelid IN (SELECT sequence FROM _tidemark.marks_by_sequence) AND (seqrelid = ANY (chosen)) IS NOT FALSE LOOP
        EXECUTE format('ALTER SEQUENCE %s CACHE %s', s.seqrelid::regclass, s.seqcache);
    END LOOP;
END $$;

-- A sequence is short of its goal while it is among the numbers that were ahead of it. One that cycles may have left them at either end.
CREATE OR REPLACE FUNCTION _tidemark.steps_left(s pg_sequence, ahead numrange, goal bigint, value bigint) RETURNS numeric LANGUAGE sql IMMUTABLE
RETURN CASE WHEN ahead @> value::numeric THEN ceil((goal - value::numeric) / s.seqincrement) ELSE 0 END;

-- Sets a sequence that is short of its goal, while no other session can draw. It fails at once without the owner's rights, and soon if the sequence is in use.
CREATE OR REPLACE FUNCTION _tidemark.set_locked(s pg_sequence, ahead numrange, goal bigint, patience_ms int) RETURNS boolean LANGUAGE plpgsql SET lock_timeout = 0 AS $$
BEGIN
    PERFORM set_config('lock_timeout', patience_ms::text, true);
    EXECUTE format('ALTER SEQUENCE %s CACHE %s', s.seqrelid::regclass, s.seqcache);
    PERFORM setval(s.seqrelid, goal) WHERE ahead @> _tidemark.last_value(s.seqrelid)::numeric;
    RETURN true;
EXCEPTION WHEN OTHERS THEN -- an event trigger may refuse the ALTER too
    RETURN false;
END $$;

-- Takes a sequence towards its goal, and returns the steps that are left. A live table may share it and draw past the goal meanwhile,
-- which a bare setval would take back. So it is set under a lock, or else drawn, at most so many times. One with a cache takes no single steps.
CREATE FUNCTION _tidemark.raise_sequence(sequence regclass, last bigint, goal bigint, most bigint) RETURNS numeric LANGUAGE plpgsql AS $$
DECLARE
    s pg_sequence := (SELECT p FROM pg_sequence p WHERE seqrelid = sequence);
    ahead numrange := CASE WHEN s.seqincrement > 0 THEN numrange(last, goal, '[)') ELSE numrange(goal, last, '(]') END;
    steps numeric := _tidemark.steps_left(s, ahead, goal, _tidemark.last_value(sequence));
BEGIN
    -- A lock takes about as long as 2,000 draws, and is waited for no longer than the draws would take.
    IF s.seqcache > 1 OR steps > 2000 THEN
        IF NOT _tidemark.set_locked(s, ahead, goal, least(20, 1 + steps / 2000)::int) AND s.seqcache > 1 THEN
            RAISE 'the sequence % has a cache, and cannot be locked', sequence USING ERRCODE = 'lock_not_available';
        END IF;
    END IF;
    IF pg_sequence_last_value(sequence) IS NULL THEN -- it has yet to give out the value that it stands at
        PERFORM nextval(sequence);
    END IF;
    steps := _tidemark.steps_left(s, ahead, goal, pg_sequence_last_value(sequence));
    -- Each draw of another session saves one of these, which would otherwise take the sequence past its goal.
    PERFORM FROM (SELECT generate_series(1, least(steps, most)::bigint)) AS step WHERE NOT ahead @> nextval(sequence)::numeric LIMIT 1;
    RETURN CASE WHEN FOUND THEN 0 ELSE greatest(steps - most, 0) END;
END $$;

-- Each sequence's goal is past the numbers that the target has given out. Where that would leave it next to no
-- room, it is the start of the widest gap between them instead: a sequence at its end stops every insert.
CREATE VIEW _tidemark.sequence_goals AS
WITH marks AS (
    TABLE _tidemark.marks_by_sequence
), sequences AS MATERIALIZED ( -- distances are counted from the last value, in the sequence's direction
    SELECT seqrelid, seqincrement, seqcache, seqcycle, last, way,
           way * (CASE WHEN way > 0 THEN least(seqmax, highest) ELSE greatest(seqmin, lowest) END - last) AS reach
    FROM (SELECT sequence, max(lowest) AS lowest, min(highest) AS highest FROM marks GROUP BY 1) AS marked
    JOIN pg_sequence ON seqrelid = sequence,
    LATERAL (SELECT _tidemark.last_value(seqrelid)::numeric, sign(seqincrement::numeric)) AS now (last, way)
), runs AS (
    SELECT seqrelid, near, least(far, reach) AS far
    FROM marks JOIN sequences ON seqrelid = sequence,
    LATERAL (SELECT least(way * (low - last), way * (high - last)), greatest(way * (low - last), way * (high - last))) AS run (near, far)
    WHERE far >= 0 AND near <= reach AND low <= high
    UNION ALL SELECT seqrelid, '-Infinity', -1 FROM sequences -- where it stays as it is
), gaps AS (
    SELECT seqrelid, max(far) OVER onward AS passed, lead(near) OVER onward AS next
    FROM runs WINDOW onward AS (PARTITION BY seqrelid ORDER BY near, far ROWS UNBOUNDED PRECEDING)
)
SELECT seqrelid::regclass AS sequence, seqcache, seqcycle, last::bigint, (last + steps * seqincrement)::bigint AS goal, steps
FROM (SELECT DISTINCT ON (seqrelid) * FROM gaps JOIN sequences USING (seqrelid)
      ORDER BY seqrelid, coalesce(next - passed - 1, 16 * (reach - passed)) DESC, passed DESC) AS widest,
LATERAL div(passed, abs(seqincrement::numeric)) AS steps
WHERE passed >= 0;

-- A number that only a repair has brought was either given out by the target, or imported into a row that this side has lost. That does not matter
-- if such numbers follow on from the rest. Otherwise the sequence would skip free ones on a guess. A new table's rows are all counted anyway.
CREATE OR REPLACE FUNCTION _tidemark.require_known_numbers() RETURNS void LANGUAGE plpgsql AS $$
DECLARE doubts text;
BEGIN
    IF NOT EXISTS (SELECT FROM _tidemark.sequence_marks WHERE repaired > 0) THEN
        RETURN;
    END IF;
    WITH marks AS MATERIALIZED ( -- distances are counted in the sequence's steps
        SELECT g.sequence, last, seqincrement, near, least(far, steps) AS far,
               CASE WHEN relation IN (SELECT root FROM _tidemark.tables WHERE uncounted) THEN 0 ELSE repaired END AS repaired
        FROM _tidemark.sequence_goals g JOIN pg_sequence ON seqrelid = g.sequence JOIN _tidemark.marks_by_sequence m ON m.sequence = seqrelid,
        LATERAL (SELECT div(low - last::numeric, seqincrement), div(high - last::numeric, seqincrement)) AS ends (a, b),
        LATERAL (SELECT least(a, b), greatest(a, b)) AS run (near, far)
        WHERE near <= steps AND low <= high
    ), known AS (
        SELECT sequence, greatest(max(far) FILTER (WHERE repaired = 0), 0) AS reached FROM marks GROUP BY 1
    )
    SELECT string_agg(doubt, '; ' ORDER BY doubt) INTO doubts FROM (
        SELECT format('%s would go from %s to %s', sequence, last + reached * seqincrement, last + max(far) * seqincrement)
        FROM marks JOIN known USING (sequence) WHERE far > reached GROUP BY sequence, last, seqincrement, reached
        HAVING sum(repaired) <= max(far) - least(min(near), reached + 1)) AS skipping (doubt);
    IF doubts IS NOT NULL THEN
        RAISE 'a repair has brought numbers that may have been imported, and not given out: % (fix: for each, run SELECT _tidemark.confirm_numbers(''SEQUENCE'', NUMBER) on the source, with the last number that the application has given out)',
            doubts USING ERRCODE = 'object_not_in_prerequisite_state';
    END IF;
END $$;

-- Takes the numbers that repairs have brought as given out up to the highest, and as imported beyond it. Those from the log count whatever it says.
CREATE OR REPLACE FUNCTION _tidemark.confirm_numbers(sequence regclass, highest bigint) RETURNS void LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE rises boolean := (SELECT seqincrement > 0 FROM pg_sequence WHERE seqrelid = $1);
BEGIN
    UPDATE _tidemark.sequence_marks m
    SET repaired = 0, low = CASE WHEN rises THEN low ELSE greatest(low, $2) END, high = CASE WHEN rises THEN least(high, $2) ELSE high END
    WHERE repaired > 0 AND (relation, m.sequence) IN (SELECT relation, marked FROM _tidemark.marks_by_sequence s WHERE s.sequence = $1);
    IF NOT FOUND THEN
        RAISE 'tidemark: no number of % is in doubt', $1 USING ERRCODE = 'invalid_parameter_value';
    END IF;
    DELETE FROM _tidemark.sequence_marks WHERE low > high;
END $$;

-- It fails for a sequence that is too far from its goal to be drawn there in time.
CREATE OR REPLACE FUNCTION _tidemark.require_within(sequence regclass, goal bigint, steps numeric, most bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF steps > most THEN
        RAISE 'the sequence % is too far behind the numbers that the target has given out to be drawn past them, and cannot be locked (fix: make the migration''s user a member of its owner, and end the transactions that have drawn from it; or while nothing draws from it, run SELECT setval(%, %))',
            sequence, quote_literal(sequence), goal USING ERRCODE = 'object_not_in_prerequisite_state';
    END IF;
END $$;

-- Takes each sequence to its goal. A seal has a deadline, and may still fail. A side that opens without one has no deadline.
CREATE FUNCTION _tidemark.move_sequences() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    opens boolean := (SELECT step = 4 FROM _tidemark.migration);
    g record;
BEGIN
    FOR g IN TABLE _tidemark.sequence_goals LOOP
        PERFORM _tidemark.require_within(g.sequence, g.goal, _tidemark.raise_sequence(g.sequence, g.last, g.goal, CASE WHEN opens THEN 100000000 ELSE 2000000 END), 0);
    END LOOP;
    DELETE FROM _tidemark.sequence_marks;
    DELETE FROM _tidemark.counters WHERE opens;
END $$;

-- Does what a seal would for one table, which is about to open on a closed side. A call that fails keeps the steps that it has drawn.
CREATE OR REPLACE FUNCTION _tidemark.move_sequences_of(t regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    own oid[] := ARRAY(SELECT sequence::oid FROM _tidemark.sequence_marks WHERE relation = t
                       UNION SELECT _tidemark.fillers(t, attnum) FROM pg_attribute WHERE attrelid = t AND attnum > 0);
    g record;
BEGIN
    PERFORM _tidemark.empty_sequence_caches(own);
    FOR g IN SELECT * FROM _tidemark.sequence_goals WHERE sequence::oid = ANY (own) LOOP
        PERFORM _tidemark.require_within(g.sequence, g.goal, _tidemark.raise_sequence(g.sequence, g.last, g.goal, 2000000), 0);
    END LOOP;
    DELETE FROM _tidemark.sequence_marks WHERE relation = t;
END $$;

-- Puts the sequences that a migration's finish has closed back where they stood.
CREATE OR REPLACE FUNCTION _tidemark.reopen_sequences(migration_id text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE s record;
BEGIN
    FOR s IN
        SELECT seqrelid::regclass AS name, seqmin, seqmax, nullif(part[1], '') AS own, part[2]::int8 AS last FROM pg_sequence,
        regexp_match(obj_description(seqrelid, 'pg_class'), '^(.*?)\n?Tidemark''s migration ' || migration_id || ' closed this at (-?\d+)[.]$') AS part
        WHERE part IS NOT NULL
    LOOP
        EXECUTE format('COMMENT ON SEQUENCE %s IS %L', s.name, s.own);
        PERFORM setval(s.name, least(greatest(s.last, s.seqmin), s.seqmax), s.last BETWEEN s.seqmin AND s.seqmax) WHERE _tidemark.last_value(s.name) IN (s.seqmin, s.seqmax);
    END LOOP;
END $$;
