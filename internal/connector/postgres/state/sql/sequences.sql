-- The runs of numbers that replay has brought into each sequence's column. Lanes have rows of their own, and never wait for each other.
CREATE TABLE IF NOT EXISTS _tidemark.sequence_marks (
    stream   int    NOT NULL,
    lane     int    NOT NULL,
    sequence oid    NOT NULL,
    low      bigint NOT NULL,
    high     bigint NOT NULL
) WITH (fillfactor = 50);
DROP FUNCTION IF EXISTS _tidemark.move_sequences; -- it stands in the way of the ALTER, and is made again below
-- A band has the numbers at about one distance from the sequence. The column can hold those from lowest to highest.
ALTER TABLE _tidemark.sequence_marks
    ADD IF NOT EXISTS band int NOT NULL DEFAULT 0, ADD IF NOT EXISTS lowest bigint, ADD IF NOT EXISTS highest bigint,
    ALTER sequence TYPE regclass, DROP CONSTRAINT IF EXISTS sequence_marks_pkey, ADD PRIMARY KEY (stream, lane, sequence, band);

-- Unlike pg_sequence_last_value, it has an answer for a sequence that was restarted and not yet used.
CREATE OR REPLACE FUNCTION _tidemark.last_value(sequence regclass, OUT value bigint) LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('SELECT last_value FROM %s', sequence) INTO value;
END $$;

-- Any ALTER gives a sequence a new file, and a session then forgets the values that it had taken ahead.
CREATE OR REPLACE FUNCTION _tidemark.empty_sequence_caches() RETURNS void LANGUAGE plpgsql SET lock_timeout = '20ms' AS $$
DECLARE s pg_sequence;
BEGIN
    FOR s IN SELECT * FROM pg_sequence WHERE seqcache > 1 AND seqrelid IN (SELECT sequence FROM _tidemark.sequence_marks) LOOP
        EXECUTE format('ALTER SEQUENCE %s CACHE %s', s.seqrelid::regclass, s.seqcache);
    END LOOP;
END $$;

-- Moves each sequence past the numbers that replay has brought. Where that would leave it next to no
-- room, it goes to the start of the widest gap between them instead: a sequence at its end stops every insert.
CREATE OR REPLACE FUNCTION _tidemark.move_sequences() RETURNS void LANGUAGE sql
BEGIN ATOMIC
    WITH marks AS (
        DELETE FROM _tidemark.sequence_marks RETURNING *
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
    SELECT setval(seqrelid, (last + div(passed, abs(seqincrement::numeric)) * seqincrement)::bigint)
    FROM (SELECT DISTINCT ON (seqrelid) * FROM gaps JOIN sequences USING (seqrelid)
          ORDER BY seqrelid, coalesce(next - passed - 1, 16 * (reach - passed)) DESC, passed DESC) AS widest
    WHERE passed >= 0;
END;
