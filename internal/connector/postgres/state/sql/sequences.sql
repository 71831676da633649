-- The runs of numbers that replay has brought into each sequence's column. Lanes have rows of their own, and never wait for each other.
CREATE TABLE IF NOT EXISTS _tidemark.sequence_marks (
    stream   int    NOT NULL,
    lane     int    NOT NULL,
    sequence oid    NOT NULL,
    low      bigint NOT NULL,
    high     bigint NOT NULL
) WITH (fillfactor = 50);
DROP FUNCTION IF EXISTS _tidemark.move_sequences; -- it stands in the way of the ALTER, and is made again below
DROP VIEW IF EXISTS _tidemark.marks_by_sequence;
-- A band has the numbers at about one distance from the sequence. The column can hold those from lowest to highest.
ALTER TABLE _tidemark.sequence_marks
    ADD IF NOT EXISTS band int NOT NULL DEFAULT 0, ADD IF NOT EXISTS lowest bigint, ADD IF NOT EXISTS highest bigint,
    ADD IF NOT EXISTS relation regclass NOT NULL DEFAULT 0, ADD IF NOT EXISTS attribute int NOT NULL DEFAULT 0,
    ALTER sequence TYPE regclass, DROP CONSTRAINT IF EXISTS sequence_marks_pkey, ADD PRIMARY KEY (stream, lane, sequence, relation, attribute, band);
-- Earlier formats did not name the column. It is most likely the sequence's owner.
UPDATE _tidemark.sequence_marks SET relation = refobjid, attribute = refobjsubid FROM pg_depend
WHERE relation::oid = 0 AND (classid, objid, refclassid) = ('pg_class'::regclass, sequence, 'pg_class'::regclass) AND refobjsubid > 0;

-- A mark holds for its own sequence, and for any that has come to fill its column since, as when a serial becomes an identity.
CREATE VIEW _tidemark.marks_by_sequence AS
SELECT filler.sequence, low, high, lowest, highest FROM _tidemark.sequence_marks m, LATERAL (
    SELECT m.sequence::oid
    UNION SELECT objid FROM pg_depend
    WHERE (refclassid, refobjid, refobjsubid, classid) = ('pg_class'::regclass, relation, attribute, 'pg_class'::regclass)
    UNION SELECT refobjid FROM pg_attrdef d JOIN pg_depend ON (classid, objid, refclassid) = ('pg_attrdef'::regclass, d.oid, 'pg_class'::regclass)
    WHERE (adrelid, adnum) = (relation, attribute)
) AS filler (sequence);

-- Unlike pg_sequence_last_value, it has an answer for a sequence that was restarted and not yet used.
CREATE OR REPLACE FUNCTION _tidemark.last_value(sequence regclass, OUT value bigint) LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('SELECT last_value FROM %s', sequence) INTO value;
END $$;

-- Any ALTER gives a sequence a new file, and a session then forgets the values that it had taken ahead.
CREATE OR REPLACE FUNCTION _tidemark.empty_sequence_caches() RETURNS void LANGUAGE plpgsql SET lock_timeout = '20ms' AS $$
DECLARE s pg_sequence;
BEGIN
    FOR s IN SELECT * FROM pg_sequence WHERE seqcache > 1 AND seqrelid IN (SELECT sequence FROM _tidemark.marks_by_sequence) LOOP
        EXECUTE format('ALTER SEQUENCE %s CACHE %s', s.seqrelid::regclass, s.seqcache);
    END LOOP;
END $$;

-- A live table may share the sequence and draw past the goal meanwhile, which setval would take back. So the last steps are drawn.
-- One with a cache takes no single steps, and has been locked by empty_sequence_caches.
CREATE OR REPLACE FUNCTION _tidemark.raise_sequence(sequence regclass, goal bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE s pg_sequence;
BEGIN
    SELECT * INTO s FROM pg_sequence WHERE seqrelid = sequence;
    IF s.seqcache > 1 OR (goal - _tidemark.last_value(sequence)::numeric) / s.seqincrement > 100 THEN
        PERFORM setval(sequence, goal);
    END IF;
    WHILE coalesce((goal - pg_sequence_last_value(sequence)::numeric) * s.seqincrement > 0, true) LOOP
        PERFORM nextval(sequence);
    END LOOP;
END $$;

-- Moves each sequence past the numbers that replay has brought. Where that would leave it next to no
-- room, it goes to the start of the widest gap between them instead: a sequence at its end stops every insert.
CREATE OR REPLACE FUNCTION _tidemark.move_sequences() RETURNS void LANGUAGE sql
BEGIN ATOMIC
    WITH spent AS (
        DELETE FROM _tidemark.sequence_marks
    ), marks AS (
        TABLE _tidemark.marks_by_sequence
    ), sequences AS MATERIALIZED ( -- distances are counted from the last value, in the sequence's direction
        SELECT seqrelid, seqincrement, last, way,
               way * (CASE WHEN way > 0 THEN least(seqmax, highest) ELSE greatest(seqmin, lowest) END - last) AS reach
        FROM (SELECT sequence, max(lowest) AS lowest, min(highest) AS highest FROM marks GROUP BY 1) AS marked
        JOIN pg_sequence ON seqrelid = sequence,
        LATERAL (SELECT _tidemark.last_value(seqrelid)::numeric, sign(seqincrement::numeric)) AS now (last, way)
    ), runs AS (
        SELECT seqrelid, near, least(far, reach) AS far
        FROM marks JOIN sequences ON seqrelid = sequence,
        LATERAL (SELECT least(way * (low - last), way * (high - last)), greatest(way * (low - last), way * (high - last))) AS run (near, far)
        WHERE far >= 0
        UNION ALL SELECT seqrelid, '-Infinity', -1 FROM sequences -- where it stays as it is
    ), gaps AS (
        SELECT seqrelid, max(far) OVER onward AS passed, lead(near) OVER onward AS next
        FROM runs WINDOW onward AS (PARTITION BY seqrelid ORDER BY near, far ROWS UNBOUNDED PRECEDING)
    )
    SELECT _tidemark.raise_sequence(seqrelid, (last + div(passed, abs(seqincrement::numeric)) * seqincrement)::bigint)
    FROM (SELECT DISTINCT ON (seqrelid) * FROM gaps JOIN sequences USING (seqrelid)
          ORDER BY seqrelid, coalesce(next - passed - 1, 16 * (reach - passed)) DESC, passed DESC) AS widest
    WHERE passed >= 0;
END;
