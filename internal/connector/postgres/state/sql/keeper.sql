-- An owner may disable or drop a trigger. Only an event trigger can stop that, and only a superuser can make one.
CREATE OR REPLACE FUNCTION _tidemark.keep_guards() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog AS $$
DECLARE harmed boolean;
BEGIN
    IF NOT EXISTS (SELECT FROM _tidemark.migration WHERE step <> 4 AND session_user = ANY (app_users)) THEN
        RETURN;
    ELSIF TG_EVENT = 'sql_drop' THEN
        harmed := EXISTS (SELECT FROM pg_event_trigger_dropped_objects() WHERE object_type = 'trigger' AND address_names[3] = 'tidemark_fence');
    ELSE
        harmed := EXISTS (SELECT FROM pg_event_trigger_ddl_commands() JOIN pg_trigger ON tgrelid = objid
                          WHERE tgname = 'tidemark_fence' AND tgenabled IN ('D', 'R'));
    END IF;
    IF harmed THEN
        RAISE 'tidemark: the table is fenced, and its trigger tidemark_fence must stay' USING ERRCODE = 'insufficient_privilege';
    END IF;
END $$;

DO $$
BEGIN
    IF current_setting('is_superuser') = 'on' THEN
        CREATE EVENT TRIGGER tidemark_fence_enabled ON ddl_command_end WHEN TAG IN ('ALTER TABLE') EXECUTE FUNCTION _tidemark.keep_guards();
        CREATE EVENT TRIGGER tidemark_fence_kept ON sql_drop WHEN TAG IN ('DROP TRIGGER') EXECUTE FUNCTION _tidemark.keep_guards();
    END IF;
END $$;
