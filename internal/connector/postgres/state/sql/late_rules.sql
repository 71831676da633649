-- While the other side is live, no DDL commits a rule that its drivers could still pass. A check or a NOT NULL waits, at the commit,
-- until the leader says that it holds there. The rest cannot be had in a moment, and fail their statement.

-- The checks of open transactions, as the leader has heard them. A table's description has them until their transaction ends.
CREATE TABLE IF NOT EXISTS _tidemark.proposals (xact xid8 NOT NULL, root oid NOT NULL, name text NOT NULL, expression text NOT NULL, not_valid boolean NOT NULL, numbers jsonb);
ALTER TABLE _tidemark.proposals REPLICA IDENTITY FULL;
-- The latest verdict, added to its ticket. A transaction sees a sequence change whatever its snapshot.
CREATE SEQUENCE IF NOT EXISTS _tidemark.verdict;
-- The tables to which this transaction has given a check. No row is ever committed.
CREATE TABLE IF NOT EXISTS _tidemark.checked (root oid NOT NULL);
ALTER TABLE _tidemark.checked REPLICA IDENTITY FULL;

-- The rules of a table, a partition or a domain. One is the same as another if it has its id, or its form: a new type makes a column's rules again.
CREATE OR REPLACE FUNCTION _tidemark.rules_of(object oid)
RETURNS TABLE (kind text, name text, id text, form text, columns int2[], expression text, not_valid boolean, numbers jsonb) LANGUAGE sql STABLE AS $$
    WITH namer (oid) AS ( -- Printing locks the relation whose names it uses. Those of this view also outlast a column's new name.
        SELECT CASE WHEN own.relnatts <= wide.relnatts THEN wide.oid ELSE own.oid END FROM pg_class own, pg_class wide
        WHERE own.oid = object AND wide.oid = 'information_schema.routines'::regclass
    ), own_columns AS (
        SELECT a.* FROM pg_attribute a JOIN pg_class c ON c.oid = attrelid WHERE attrelid = object AND attnum > 0 AND NOT attisdropped
    ), found (kind, name, id, form, columns, tree, not_valid) AS (
        SELECT 'check', conname::text, oid::text, '', conkey, conbin, NOT convalidated FROM pg_constraint c
        WHERE (conrelid = object AND conislocal OR contypid = object) AND contype = 'c' AND to_jsonb(c) -> 'conenforced' IS DISTINCT FROM 'false'
        UNION ALL
        SELECT 'NOT NULL', attname::text, attnum::text, attnum::text, ARRAY[attnum], NULL,
               EXISTS (SELECT FROM pg_constraint WHERE conrelid = object AND contype = 'n' AND NOT convalidated AND conkey = ARRAY[attnum])
        FROM own_columns WHERE attnotnull
        UNION ALL
        SELECT 'default', attname::text, concat_ws(' ', attnum, d.oid), attnum::text, ARRAY[attnum], adbin, false
        FROM own_columns LEFT JOIN pg_attrdef d ON (adrelid, adnum) = (object, attnum) WHERE attgenerated = '' AND attinhcount = 0
        UNION ALL
        SELECT 'scale', attname::text, scale, scale, ARRAY[attnum], NULL, false
        FROM own_columns, concat_ws(' ', attnum, (nullif(atttypmod, -1) - 4) & 2047) AS scale WHERE atttypid IN ('numeric'::regtype, 'numeric[]'::regtype) AND attinhcount = 0
        UNION ALL
        SELECT CASE WHEN indisprimary THEN 'key' ELSE 'uniqueness rule' END, relname::text, indexrelid::text,
               concat_ws(' ', indkey, indcollation, indisexclusion, indnullsnotdistinct, pg_get_expr(indexprs, (TABLE namer))), indkey::int2[], indpred, false
        FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indrelid = object AND (indisunique OR indisexclusion) AND NOT relispartition
        UNION ALL
        SELECT 'default or NOT NULL', typname::text, concat(typnotnull, typdefault), concat(typnotnull, typdefault), NULL, NULL, false FROM pg_type WHERE oid = object AND typtype = 'd'
    )
    SELECT kind, name, concat_ws(' ', kind, not_valid, id),
           concat_ws(' ', replace(kind, 'key', 'uniqueness rule'), not_valid, regexp_replace(concat_ws(' ', form, printed), E'(?:\\(([^()]*)\\))?::[a-z]+(?: [a-z]+)*(?:\\[\\])?', E'\\1', 'g')),
           columns, CASE kind WHEN 'NOT NULL' THEN '(value IS NOT NULL)' ELSE printed END, not_valid,
           CASE kind WHEN 'NOT NULL' THEN jsonb_build_object('value', columns[1])
                     WHEN 'check' THEN (SELECT jsonb_object_agg(attname, attnum) FROM pg_attribute WHERE attrelid = (TABLE namer) AND attnum = ANY (columns)) END
    FROM found, pg_get_expr(tree, CASE WHEN tree::text ~ ':varattno -' THEN object ELSE coalesce((TABLE namer), 0) END) AS printed -- a view has no system columns
$$;

-- A setting keeps, until the transaction ends, what an object was like before the first statement that may have altered it.
CREATE OR REPLACE FUNCTION _tidemark.rules_before(object oid) RETURNS jsonb LANGUAGE sql
RETURN nullif(current_setting('tidemark.rules_' || object::text, true), '')::jsonb;

-- Those that it has gained since. The other side takes no value for a new column until it has that column's own checks.
CREATE OR REPLACE FUNCTION _tidemark.new_rules(object oid)
RETURNS TABLE (kind text, name text, columns int2[], expression text, not_valid boolean, numbers jsonb, of_new_columns boolean) LANGUAGE sql AS $$
    SELECT kind, name, columns, expression, not_valid, numbers, coalesce((before ->> 'width')::int < ANY (columns), false)
    FROM _tidemark.rules_before(object) AS before, _tidemark.rules_of(object)
    WHERE NOT before -> 'rules' ?| ARRAY[id, form] AND CASE
        WHEN kind IN ('check', 'NOT NULL') THEN ((before ->> 'width')::int < ALL (columns)) IS NOT TRUE
        WHEN kind = 'default' THEN before -> 'rules' ? concat(kind, columns) AND (expression IS NOT NULL OR columns[1] <= (before ->> 'width')::int)
        WHEN kind = 'scale' THEN before -> 'rules' ? concat(kind, columns) AND columns[1] <= (before ->> 'width')::int
        ELSE kind <> 'key' END -- another key halts the table, and its old one is the way on from that
$$;

CREATE OR REPLACE FUNCTION _tidemark.refuse_rule(rule text, why text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    RAISE 'tidemark: % would not hold on the side that is live: %', rule, why USING ERRCODE = 'object_not_in_prerequisite_state',
        HINT = 'Make the change after a rollback. Or have the application keep to it by itself first, and run it again after SET tidemark.late_rules = on.';
END $$;

-- Whether this session's DDL is held to that. One that restores a dump is known by the settings which pg_dump writes: its tables halt anyway.
CREATE OR REPLACE FUNCTION _tidemark.minds_rules() RETURNS boolean LANGUAGE sql AS $$
    SELECT nullif(current_setting('tidemark.late_rules', true), '')::boolean IS NOT TRUE
       AND (current_setting('check_function_bodies')::boolean OR current_setting('row_security')::boolean)
       AND EXISTS (SELECT FROM _tidemark.migration WHERE step IN (2, 3, 5))
$$;

-- An index that is made concurrently commits on the way, and would be left half made by a failure at the end. So its text is read before it begins.
CREATE OR REPLACE FUNCTION _tidemark.refuse_concurrent_rule() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    word constant text := E'(?:"(?:[^"]|"")+"|[^\\s".(]+)';
    statement text := regexp_replace(current_query(), E'/\\*(?:[^*]|\\*+[^*/])*\\*+/|--[^\\n]*', ' ', 'g');
    parts text[] := regexp_match(statement, format(
        E'\\mconcurrently\\s*(if\\s+not\\s+exists\\M)?\\s*(%1$s)?\\s*\\mon\\M\\s*(?:only\\M)?[\\s(]*(?:%1$s\\s*\\.\\s*)??(?:(%1$s)\\s*\\.\\s*)?(%1$s)\\s*(?:[()]|using\\M)', word), 'i');
BEGIN
    IF statement ~* E'^[\\s;]*create\\s+unique\\s+index\\s+concurrently\\M' THEN
        PERFORM _tidemark.refuse_rule(format('the new uniqueness rule of %s', member::regclass), 'its index would be built only later')
        FROM unnest(_tidemark.mentioned_tables('create')) AS member JOIN pg_class t ON t.oid = member JOIN pg_namespace n ON n.oid = relnamespace
        WHERE (relname = (parse_ident(parts[4]))[1] AND nspname = coalesce((parse_ident(parts[3]))[1], nspname)) IS NOT FALSE
          AND (parts[1] IS NULL OR NOT EXISTS (SELECT FROM pg_class WHERE (relname, relnamespace) = ((parse_ident(parts[2]))[1], n.oid)));
    END IF;
END $$;

-- The domains that the closed tables' columns are made of.
CREATE OR REPLACE FUNCTION _tidemark.closed_domains() RETURNS oid[] LANGUAGE sql STABLE AS $$
    WITH RECURSIVE used (type) AS (
        SELECT atttypid FROM _tidemark.tables JOIN pg_attribute ON attrelid = root WHERE NOT released AND NOT dropped AND attnum > 0
        UNION SELECT part FROM used JOIN pg_type ON oid = type,
        unnest(ARRAY[typbasetype, typelem] || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0)) AS part
    ) SELECT ARRAY(SELECT oid FROM used JOIN pg_type ON oid = type WHERE typtype = 'd')
$$;

-- Notes an object's rules, or adds the defaults that its new columns have come with.
CREATE OR REPLACE FUNCTION _tidemark.note_rules(object oid) RETURNS void LANGUAGE sql AS $$
    SELECT set_config('tidemark.rules_' || object::text, jsonb_build_object(
        'width', coalesce(before -> 'width', (SELECT to_jsonb(relnatts) FROM pg_class WHERE oid = object)),
        'rules', coalesce(before -> 'rules', '[]') || to_jsonb(ARRAY(
            SELECT unnest(ARRAY[id, form, concat(kind, columns)]) FROM _tidemark.rules_of(object)
            WHERE before IS NULL OR kind = 'default' AND NOT before -> 'rules' ? concat(kind, columns))))::text, true)
    FROM _tidemark.rules_before(object) AS before
$$;

CREATE OR REPLACE FUNCTION _tidemark.keep_rules() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE object oid; is_table boolean; rule record;
BEGIN
    IF NOT _tidemark.minds_rules() THEN
        RETURN;
    ELSIF TG_EVENT = 'ddl_command_start' THEN
        PERFORM _tidemark.refuse_concurrent_rule() WHERE TG_TAG = 'CREATE INDEX';
        PERFORM _tidemark.note_rules(named)
        FROM unnest(CASE TG_TAG WHEN 'ALTER DOMAIN' THEN _tidemark.closed_domains() ELSE _tidemark.mentioned_tables('alter|create') END) AS named
        WHERE _tidemark.rules_before(named) IS NULL AND NOT EXISTS ( -- a table that this transaction has made is not served yet
            SELECT FROM pg_attribute WHERE (attrelid, attnum) = (named, -1) AND xmin = pg_current_xact_id_if_assigned()::xid);
        RETURN;
    END IF;
    FOR object IN SELECT DISTINCT coalesce(indrelid, objid) FROM pg_event_trigger_ddl_commands() LEFT JOIN pg_index ON indexrelid = objid LOOP
        CONTINUE WHEN _tidemark.rules_before(object) IS NULL;
        is_table := object IN (SELECT root FROM _tidemark.tables WHERE NOT released);
        FOR rule IN SELECT * FROM _tidemark.new_rules(object) LOOP
            IF is_table AND rule.kind IN ('check', 'NOT NULL') AND NOT rule.of_new_columns THEN
                INSERT INTO _tidemark.checked VALUES (object);
                CONTINUE;
            END IF;
            PERFORM _tidemark.refuse_rule(format('the new %s "%s"', rule.kind, rule.name), CASE
                WHEN rule.kind = 'uniqueness rule' THEN 'its index would be built only later'
                WHEN rule.kind IN ('default', 'scale') THEN 'a document does not show whether it was written before the change'
                WHEN is_table THEN 'it reads a column that is new in this transaction, so commit that first'
                ELSE 'only a whole table''s checks can be given to it beforehand' END);
        END LOOP;
        PERFORM _tidemark.note_rules(object);
    END LOOP;
END $$;

CREATE OR REPLACE FUNCTION _tidemark.lock_of_request() RETURNS int LANGUAGE sql IMMUTABLE RETURN x'746d0000'::int;

-- Shows the leader a request, and returns its verdict, or null at the deadline. Another session can see nothing that an open transaction has written,
-- but it can see its locks. So each four bytes become an advisory lock, whose first key is their place. That of place 0 comes last, and says that all are there.
CREATE OR REPLACE FUNCTION _tidemark.await_verdict(request bytea, ticket bigint, deadline timestamptz) RETURNS int LANGUAGE plpgsql AS $$
DECLARE verdict int;
BEGIN
    PERFORM pg_advisory_xact_lock_shared(_tidemark.lock_of_request() + place, ('x' || encode(substr(request || '   ', 4 * place - 3, 4), 'hex'))::bit(32)::int)
    FROM generate_series(1, (length(request) + 3) / 4) AS place;
    PERFORM pg_advisory_xact_lock_shared(_tidemark.lock_of_request(), 0);
    WHILE verdict IS NULL AND clock_timestamp() < deadline LOOP
        PERFORM pg_sleep(0.005);
        SELECT last_value - ticket INTO verdict FROM _tidemark.verdict WHERE last_value BETWEEN ticket AND ticket + 7;
    END LOOP;
    RAISE no_data_found; -- which lets go of the locks
EXCEPTION WHEN no_data_found THEN
    RETURN verdict;
END $$;

-- The requests that are waiting. Anyone may take such locks, so each comes with its session's transactions and the tables that it is altering.
CREATE OR REPLACE FUNCTION _tidemark.requests() RETURNS TABLE (request bytea, xids bigint[], altered oid[]) LANGUAGE plpgsql AS $$
BEGIN
    IF pg_try_advisory_xact_lock(_tidemark.lock_of_request(), 0) THEN -- which spares a look at all the server's locks
        RETURN;
    END IF;
    RETURN QUERY
    SELECT string_agg(oidsend(objid), '' ORDER BY place) FILTER (WHERE place BETWEEN 1 AND 1024),
           array_agg(transactionid::text::bigint) FILTER (WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock'),
           array_agg(relation) FILTER (WHERE locktype = 'relation' AND mode IN ('AccessExclusiveLock', 'ShareUpdateExclusiveLock'))
    FROM pg_locks, LATERAL (SELECT CASE WHEN (locktype, objsubid) = ('advisory', 2) THEN classid::bigint - _tidemark.lock_of_request() END) AS part (place)
    WHERE granted AND (database IS NULL OR database = (SELECT oid FROM pg_database WHERE datname = current_database()))
    GROUP BY pid HAVING bool_or(place = 0);
END $$;

-- It runs at the commit, so a transaction of many statements waits once, and one that fails before then has changed nothing on the other side.
CREATE OR REPLACE FUNCTION _tidemark.hold_for_checks() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    patience interval := coalesce(nullif(current_setting('tidemark.rule_timeout', true), ''), '20 s');
    ticket bigint := 8 + (hashtextextended(concat(pg_backend_pid(), clock_timestamp()), 0) & x'0ffffffffffffff8'::bigint);
    checks jsonb; names text; request bytea; verdict int;
BEGIN
    WITH due AS (DELETE FROM _tidemark.checked RETURNING root)
    SELECT jsonb_agg(jsonb_build_object('root', root::bigint, 'name', concat(name, CASE kind WHEN 'NOT NULL' THEN '_not_null' END),
                                        'expression', expression, 'not_valid', not_valid, 'numbers', numbers)),
           string_agg(format('the new %s "%s"', kind, name), ' or ')
    INTO checks, names FROM (SELECT DISTINCT root FROM due) AS roots, _tidemark.new_rules(root) WHERE kind IN ('check', 'NOT NULL');
    IF checks IS NULL THEN
        RETURN NULL;
    END IF;
    request := convert_to(jsonb_build_object('xact', pg_current_xact_id()::text::numeric, 'ticket', ticket, 'seconds', extract(epoch FROM patience), 'checks', checks)::text, 'UTF8');
    PERFORM _tidemark.refuse_rule(names, 'that is too much text for one transaction') WHERE length(request) > 4 * 1024;
    verdict := _tidemark.await_verdict(request, ticket, clock_timestamp() + patience);
    -- The verdicts are numbered as in package side.
    PERFORM _tidemark.refuse_rule(names, CASE verdict
        WHEN 2 THEN 'it cannot keep such a check, and accept_lost does not name it'
        WHEN 3 THEN 'a document there breaks it, which the way back has yet to bring'
        WHEN 4 THEN 'the table is halted, or is not in the plan'
        ELSE format('no control node has confirmed it within tidemark.rule_timeout (%s); see tidemark status, and run the transaction again', patience) END)
    WHERE verdict IS DISTINCT FROM 1;
    RETURN NULL;
END $$;
DROP TRIGGER IF EXISTS tidemark_fence_checks ON _tidemark.checked;
CREATE CONSTRAINT TRIGGER tidemark_fence_checks AFTER INSERT ON _tidemark.checked DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION _tidemark.hold_for_checks();

-- The tables that this transaction has made. It commits once the live side refuses their names. No row is ever committed.
CREATE TABLE IF NOT EXISTS _tidemark.made (root oid NOT NULL);
ALTER TABLE _tidemark.made REPLICA IDENTITY FULL;
CREATE OR REPLACE FUNCTION _tidemark.hold_for_bars() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    patience interval := coalesce(nullif(current_setting('tidemark.rule_timeout', true), ''), '20 s');
    ticket bigint := 8 + (hashtextextended(concat(pg_backend_pid(), clock_timestamp()), 0) & x'0ffffffffffffff8'::bigint);
    names jsonb;
BEGIN
    WITH due AS (DELETE FROM _tidemark.made RETURNING root)
    SELECT jsonb_agg(DISTINCT relname) INTO names FROM due JOIN pg_class c ON c.oid = root
    WHERE relkind IN ('r', 'p') AND NOT relispartition AND relpersistence <> 't' AND (pg_relation_size(root) > 0 OR current_setting('tidemark.hold_empty', true) = 'on');
    IF names IS NOT NULL AND _tidemark.await_verdict(convert_to(jsonb_build_object(
        'xact', pg_current_xact_id()::text::numeric, 'ticket', ticket, 'seconds', extract(epoch FROM patience), 'made', names)::text, 'UTF8'),
        ticket, clock_timestamp() + patience) IS DISTINCT FROM 1 THEN
        RAISE 'tidemark: no control node has closed the names % on the side that is live', names USING ERRCODE = 'object_not_in_prerequisite_state';
    END IF;
    RETURN NULL;
END $$;
DROP TRIGGER IF EXISTS tidemark_fence_made ON _tidemark.made;
CREATE CONSTRAINT TRIGGER tidemark_fence_made AFTER INSERT ON _tidemark.made DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION _tidemark.hold_for_bars();
