-- An owner may disable or drop a trigger. Only an event trigger can stop that.
CREATE OR REPLACE FUNCTION _tidemark.keep_guards() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE harmed boolean;
BEGIN
    IF TG_EVENT = 'sql_drop' AND TG_TAG = 'ALTER TABLE' THEN
        -- A restore in place drops this schema's constraints first. If its dump is of the live side, it knows of no event trigger.
        PERFORM _tidemark.set_keepers(false) WHERE EXISTS (SELECT FROM pg_event_trigger_dropped_objects() WHERE schema_name = '_tidemark' AND object_type = 'table constraint');
        RETURN;
    ELSIF NOT EXISTS (SELECT FROM _tidemark.migration WHERE step <> 4) OR (SELECT rolsuper FROM pg_roles WHERE rolname = session_user) THEN
        RETURN;
    ELSIF TG_EVENT = 'sql_drop' THEN
        harmed := EXISTS (SELECT FROM pg_event_trigger_dropped_objects() WHERE object_type = 'trigger' AND address_names[3] ~ '^tidemark_fence(_[0-9]+)?$'
                          AND to_regclass(format('%I.%I', address_names[1], address_names[2])) IN (SELECT member FROM _tidemark.members));
    ELSE
        harmed := EXISTS (SELECT FROM pg_event_trigger_ddl_commands() JOIN pg_trigger ON tgrelid = objid
                          WHERE tgname ~ '^tidemark_fence(_[0-9]+)?$' AND tgfoid = '_tidemark.guard'::regproc AND tgenabled IN ('D', 'R'));
    END IF;
    IF harmed THEN
        RAISE 'tidemark: the table is fenced, and its trigger tidemark_fence must stay' USING ERRCODE = 'insufficient_privilege';
    END IF;
END $$;

-- Keeps the side closed for the rest of a user's transaction, which a switch may then end, and returns the migration's row.
-- One that could not be ended is refused during a switch, whose opening would wait for it.
CREATE OR REPLACE FUNCTION _tidemark.hold_for_keeper() RETURNS _tidemark.migration LANGUAGE plpgsql AS $$
DECLARE m _tidemark.migration;
BEGIN
    PERFORM pg_advisory_xact_lock(_tidemark.lock_of('turn')), pg_advisory_xact_lock_shared(_tidemark.lock_of('keep'));
    BEGIN -- The row's lock fails an old snapshot. It is let go at once, since all of Tidemark's own work needs it.
        SELECT * INTO m FROM _tidemark.migration FOR SHARE;
        RAISE no_data_found;
    EXCEPTION WHEN no_data_found THEN NULL;
    END;
    IF m.step < 4 AND NOT _tidemark.may_end((SELECT usesysid FROM pg_stat_get_activity(pg_backend_pid()))) THEN
        RAISE 'tidemark: a switch is under way' USING ERRCODE = 'serialization_failure', HINT = 'Run the transaction again.';
    END IF;
    RETURN m;
END $$;

-- A table that this user may not alter must not fail everybody's statements on the others.
CREATE OR REPLACE FUNCTION _tidemark.kept_members() RETURNS oid[] LANGUAGE sql STABLE AS $$
    SELECT ARRAY(SELECT member FROM _tidemark.members WHERE _tidemark.right_lacked(member) IS NULL)
$$;

-- An event trigger is told only the text of the statement under way, and not even that within an SQL function.
CREATE OR REPLACE FUNCTION _tidemark.said() RETURNS text LANGUAGE plpgsql AS $$
DECLARE context text;
BEGIN
    GET DIAGNOSTICS context = PG_CONTEXT;
    RETURN lower(concat(current_query(), ' ', context) COLLATE "C");
END $$;

-- The closed tables that the statement under way, which has one of the verbs, may name.
CREATE OR REPLACE FUNCTION _tidemark.mentioned_tables(verbs text DEFAULT 'grant|revoke') RETURNS oid[] LANGUAGE plpgsql AS $$
DECLARE said text := _tidemark.said();
BEGIN
    RETURN ARRAY(
        SELECT member FROM _tidemark.members JOIN pg_class c ON c.oid = member JOIN pg_namespace n ON n.oid = relnamespace
        WHERE (SELECT said ~ E'\\msql function "|u&"' OR said !~ format(E'\\m(%s)\\M', verbs)) OR relname !~ '^[A-Za-z0-9_]{1,62}$'
           OR lower(relname) IN (SELECT regexp_split_to_table(said, '[^a-z0-9_]+'))
           OR (SELECT said ~ E'\\mtables\\M') AND (nspname !~ '^[A-Za-z0-9_]{1,62}$' OR lower(nspname) IN (SELECT regexp_split_to_table(said, '[^a-z0-9_]+')))
        INTERSECT SELECT unnest(_tidemark.closed_tables()));
END $$;

-- A GRANT or REVOKE finds a closed table's rights as they would be with no fence, so the server itself works out what it changes.
-- COPY TO meets no guard, so they are withheld again before the statement ends.
CREATE OR REPLACE FUNCTION _tidemark.keep_grants() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    m _tidemark.migration;
    replication_role text := current_setting('session_replication_role');
    mentioned oid[];
BEGIN
    PERFORM _tidemark.yield_gates() WHERE _tidemark.gates() <> '{}';
    SELECT * INTO m FROM _tidemark.migration WHERE step IN (2, 3, 5);
    IF NOT FOUND THEN
        RETURN;
    ELSIF TG_EVENT = 'ddl_command_start' THEN
        mentioned := _tidemark.mentioned_tables();
    END IF;
    IF coalesce(mentioned = '{}', NOT EXISTS (SELECT FROM _tidemark.fenced_grants(_tidemark.kept_members(), m.readers))) THEN
        RETURN;
    ELSIF (_tidemark.hold_for_keeper()).step IN (2, 3, 5) THEN
        PERFORM set_config('session_replication_role', 'replica', true); -- so that what follows fires no event trigger
        PERFORM CASE WHEN mentioned IS NULL THEN _tidemark.close_grants(m.readers, _tidemark.kept_members()) ELSE _tidemark.open_grants_on(mentioned) END;
        PERFORM set_config('session_replication_role', replication_role, true);
    END IF;
END $$;

-- The server plans queries of its own to build an index or check a foreign key, and needs the owner's right to read for the latter.
-- For the length of such a statement this lends that right, and sets the replication role to local, which the read guard looks for.
-- That role acts as the usual one does, and no fenced user may set it.
CREATE OR REPLACE FUNCTION _tidemark.keep_alterable() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    starts boolean := TG_EVENT = 'ddl_command_start';
    lent oid[] := CASE current_setting('session_replication_role') WHEN 'local' THEN nullif(current_setting('tidemark.lent', true), '') END;
    named oid[];
    statement text;
BEGIN
    IF starts <> (lent IS NULL) OR starts AND NOT EXISTS (SELECT FROM _tidemark.migration WHERE step = 5) THEN
        RETURN;
    ELSIF starts AND TG_TAG = 'ALTER TABLE' AND _tidemark.said() ~ E'\\m(references|type|validate|attach|detach)\\M'
          AND _tidemark.said() !~ E'\\mdetach\\M.*\\mconcurrently\\M' THEN -- which commits half way, and so would keep the loan
        named := _tidemark.mentioned_tables('alter');
        lent := ARRAY(
            SELECT DISTINCT member FROM _tidemark.members_of(ARRAY(
                SELECT unnest(named) WHERE _tidemark.said() ~ E'\\mreferences\\M'
                UNION SELECT unnest(ARRAY[conrelid, confrelid]) FROM pg_constraint WHERE contype = 'f' AND ARRAY[conrelid, confrelid] && named))
            JOIN pg_class ON oid = member
            WHERE member IN (SELECT member FROM _tidemark.members) AND _tidemark.right_lacked(member) IS NULL AND NOT has_any_column_privilege(relowner, member, 'SELECT'));
        PERFORM _tidemark.hold_for_keeper() WHERE lent <> '{}';
    END IF;
    PERFORM set_config('session_replication_role', 'replica', true); -- so that what follows fires no event trigger
    FOR statement IN
        SELECT format(CASE WHEN starts THEN 'GRANT SELECT (%s) ON %s TO %s' ELSE 'REVOKE SELECT (%s) ON %s FROM %s' END,
                      string_agg(quote_ident(attname), ', '), c.oid::regclass, relowner::regrole)
        FROM pg_class c JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped
        WHERE c.oid = ANY (lent) GROUP BY c.oid, relowner
    LOOP
        EXECUTE statement;
    END LOOP;
    PERFORM set_config('tidemark.lent', CASE WHEN starts THEN coalesce(lent, '{}')::text ELSE '' END, true),
            set_config('session_replication_role', CASE WHEN starts THEN 'local' ELSE 'origin' END, true);
EXCEPTION WHEN insufficient_privilege THEN -- a statement that needs none of this must go on, and a loan must not stay
    IF NOT starts THEN
        RAISE;
    END IF;
END $$;

-- A new partition, and a table that takes a planned name, come under the fence within their own transaction. The leader adds
-- the usual triggers later. This one has another name, since the transaction may be restoring those from a dump.
CREATE OR REPLACE FUNCTION _tidemark.keep_members() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    m _tidemark.migration;
    replication_role text := current_setting('session_replication_role');
    touched oid[] := ARRAY(
        SELECT coalesce(pg_partition_root(objid), objid) FROM pg_event_trigger_ddl_commands() WHERE classid = 'pg_class'::regclass
        UNION SELECT c.oid FROM pg_event_trigger_ddl_commands() JOIN pg_class c ON relnamespace = objid WHERE classid = 'pg_namespace'::regclass);
    namesakes oid[] := ARRAY(
        SELECT root FROM _tidemark.present JOIN pg_class ON oid = root
        WHERE root = ANY (touched) AND relkind IN ('r', 'p')
          AND name IN (SELECT name FROM _tidemark.tables WHERE NOT released)
          AND NOT EXISTS (SELECT FROM pg_policy WHERE (polrelid, polname) = (root, 'tidemark_fence')) -- an earlier wave's
        EXCEPT SELECT root::oid FROM _tidemark.tables WHERE NOT released);
    open oid[] := ARRAY(
        SELECT member FROM _tidemark.members_of(namesakes || ARRAY(SELECT root::oid FROM _tidemark.tables WHERE root = ANY (touched) AND NOT released)) AS t
        JOIN pg_class ON oid = member
        WHERE relkind IN ('r', 'p') AND NOT EXISTS (SELECT FROM _tidemark.read_guarded g WHERE g.member = t.member));
    alien record;
BEGIN
    IF TG_TAG IN ('CREATE TABLE', 'CREATE TABLE AS', 'SELECT INTO') AND _tidemark.minds_rules() THEN
        INSERT INTO _tidemark.made SELECT unnest(touched) EXCEPT SELECT unnest(namesakes);
    END IF;
    -- A dump may come right after a column's new name, and a second owner after the first.
    IF EXISTS (
        SELECT FROM _tidemark.grants g JOIN pg_class c ON c.oid = object LEFT JOIN pg_attribute a ON (attrelid, a.attnum) = (c.oid, g.attnum)
        WHERE object::oid = ANY (ARRAY(SELECT member FROM _tidemark.members_of(touched))) AND (owner <> relowner OR seen_name <> attname)
    ) THEN
        PERFORM _tidemark.hold_for_keeper();
        PERFORM _tidemark.follow_columns(), _tidemark.follow_owners(_tidemark.closed_tables());
    END IF;
    IF namesakes || open <> '{}' THEN
        m := _tidemark.hold_for_keeper();
    END IF;
    IF (m.step IN (4, 6)) IS NOT FALSE THEN
        RETURN;
    END IF;
    -- A table that this user cannot close is refused, though not to a superuser: a restore gives it its owner next, and it is closed then.
    FOR alien IN SELECT t, fix FROM unnest(namesakes || open) AS t, _tidemark.right_lacked(t) AS fix WHERE fix IS NOT NULL LOOP
        IF NOT (SELECT rolsuper FROM pg_roles WHERE rolname = session_user) THEN
            RAISE 'tidemark: table % must be fenced, and the migration''s user may not alter it', alien.t::regclass
            USING ERRCODE = 'insufficient_privilege', HINT = format('First run %s.', alien.fix);
        END IF;
        namesakes := array_remove(namesakes, alien.t);
        open := array_remove(open, alien.t);
    END LOOP;
    PERFORM set_config('session_replication_role', 'replica', true); -- so that what follows fires no event trigger
    PERFORM _tidemark.enrol(t) FROM unnest(namesakes) AS t;
    FOR i IN 1..cardinality(open) LOOP
        PERFORM _tidemark.add_read_guard(open[i]);
        EXECUTE format('CREATE OR REPLACE TRIGGER tidemark_fence_%s BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %s
                        FOR EACH STATEMENT EXECUTE FUNCTION _tidemark.guard()', open[i], open[i]::regclass);
    END LOOP;
    PERFORM _tidemark.close_grants(m.readers, _tidemark.kept_members()) WHERE m.step <> 1;
    PERFORM set_config('session_replication_role', replication_role, true);
END $$;

-- Makes or drops the event triggers. They are there only between a freeze and the opening or the end, because only a superuser could
-- restore a dump that has them. A managed service may let another user make them, so the server is asked.
CREATE OR REPLACE FUNCTION _tidemark.set_keepers(wanted boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE k record;
BEGIN
    FOR k IN
        SELECT coalesce(substring(evtname FROM '^tidemark_fence_(.*)'), concat(due.name, '_', '_tidemark'::regnamespace::oid)) AS suffix, event, tags, keeper
        FROM (VALUES
            ('altering', 'ddl_command_start', ARRAY['ALTER TABLE', 'CREATE INDEX'], 'keep_alterable'),
            ('altered', 'ddl_command_end', ARRAY['ALTER TABLE', 'CREATE INDEX'], 'keep_alterable'), -- its name has it fire first
            ('ruling', 'ddl_command_start', ARRAY['ALTER TABLE', 'CREATE INDEX', 'ALTER DOMAIN'], 'keep_rules'),
            ('ruled', 'ddl_command_end', ARRAY['ALTER TABLE', 'CREATE INDEX', 'ALTER DOMAIN'], 'keep_rules'),
            ('enabled', 'ddl_command_end', ARRAY['ALTER TABLE'], 'keep_guards'),
            ('kept', 'sql_drop', ARRAY['DROP TRIGGER', 'ALTER TABLE'], 'keep_guards'),
            ('granting', 'ddl_command_start', ARRAY['GRANT', 'REVOKE'], 'keep_grants'),
            ('granted', 'ddl_command_end', ARRAY['GRANT', 'REVOKE'], 'keep_grants'),
            ('joined', 'ddl_command_end', ARRAY['CREATE TABLE', 'CREATE TABLE AS', 'SELECT INTO', 'ALTER TABLE', 'CREATE SCHEMA', 'ALTER SCHEMA'], 'keep_members')
        ) AS due (name, event, tags, keeper) LEFT JOIN pg_event_trigger ON (evtfoid, evtevent) = (('_tidemark.' || keeper)::regproc, event)
        WHERE wanted = (evtname IS NULL)
    LOOP
        IF _tidemark.has_deputy('set_event_trigger') THEN
            PERFORM _tidemarkadmin.set_event_trigger(wanted, k.suffix, k.event, k.tags, k.keeper);
        ELSIF wanted THEN
            EXECUTE format('CREATE EVENT TRIGGER tidemark_fence_%s ON %s WHEN TAG IN (''%s'') EXECUTE FUNCTION _tidemark.%s()',
                           k.suffix, k.event, array_to_string(k.tags, $comma$', '$comma$), k.keeper);
        ELSE
            EXECUTE format('DROP EVENT TRIGGER %I', 'tidemark_fence_' || k.suffix);
        END IF;
    END LOOP;
EXCEPTION WHEN insufficient_privilege THEN
    RETURN;
END $$;
