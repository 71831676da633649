-- An owner may disable or drop a trigger. Only an event trigger can stop that.
CREATE OR REPLACE FUNCTION _tidemark.keep_guards() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog AS $$
DECLARE harmed boolean;
BEGIN
    IF NOT EXISTS (SELECT FROM _tidemark.migration WHERE step <> 4) OR (SELECT rolsuper FROM pg_roles WHERE rolname = session_user) THEN
        RETURN;
    ELSIF TG_EVENT = 'sql_drop' THEN
        harmed := EXISTS (SELECT FROM pg_event_trigger_dropped_objects() WHERE object_type = 'trigger' AND address_names[3] = 'tidemark_fence'
                          AND to_regclass(format('%I.%I', address_names[1], address_names[2])) IN (SELECT member FROM _tidemark.members));
    ELSE
        harmed := EXISTS (SELECT FROM pg_event_trigger_ddl_commands() JOIN pg_trigger ON tgrelid = objid
                          WHERE tgname = 'tidemark_fence' AND tgfoid = '_tidemark.guard'::regproc AND tgenabled IN ('D', 'R'));
    END IF;
    IF harmed THEN
        RAISE 'tidemark: the table is fenced, and its trigger tidemark_fence must stay' USING ERRCODE = 'insufficient_privilege';
    END IF;
END $$;

-- COPY TO meets no guard, so a GRANT on a closed table is held back within its own transaction.
CREATE OR REPLACE FUNCTION _tidemark.keep_grants() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog AS $$
DECLARE m _tidemark.migration;
BEGIN
    SELECT * INTO m FROM _tidemark.migration
    WHERE CASE WHEN step IN (2, 3, 5) AND own_user <> session_user
          THEN EXISTS (SELECT FROM _tidemark.fenced_grants(ARRAY(SELECT member FROM _tidemark.members), readers)) END
    FOR UPDATE;
    PERFORM _tidemark.close_grants(m.readers) WHERE m.id IS NOT NULL;
END $$;

-- Makes or drops the event triggers. They are there only between a freeze and the opening or the end, because only a superuser could
-- restore a dump that has them. A managed service may let another user make them, so the server is asked.
CREATE OR REPLACE FUNCTION _tidemark.set_keepers(wanted boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE statement text;
BEGIN
    FOR statement IN
        SELECT CASE WHEN wanted
            THEN format('CREATE EVENT TRIGGER tidemark_fence_%s_%s ON %s WHEN TAG IN (%s) EXECUTE FUNCTION %s()', k.name, '_tidemark'::regnamespace::oid, event, tags, keeper)
            ELSE format('DROP EVENT TRIGGER %I', evtname) END
        FROM (VALUES
            ('enabled', 'ddl_command_end', $tags$'ALTER TABLE'$tags$, '_tidemark.keep_guards'::regproc),
            ('kept', 'sql_drop', $tags$'DROP TRIGGER'$tags$, '_tidemark.keep_guards'),
            ('granted', 'ddl_command_end', $tags$'GRANT'$tags$, '_tidemark.keep_grants')
        ) AS k (name, event, tags, keeper) LEFT JOIN pg_event_trigger ON (evtfoid, evtevent) = (keeper, event)
        WHERE wanted = (evtname IS NULL)
    LOOP
        EXECUTE statement;
    END LOOP;
EXCEPTION WHEN insufficient_privilege THEN
    RETURN;
END $$;
