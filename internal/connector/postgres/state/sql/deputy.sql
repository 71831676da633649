DROP SCHEMA IF EXISTS _tidemarkadmin CASCADE;
CREATE SCHEMA _tidemarkadmin;
CREATE FUNCTION _tidemarkadmin.set_event_trigger(wanted boolean, suffix text, event text, tags text[], keeper text)
RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$ BEGIN
  EXECUTE format(CASE WHEN wanted THEN 'CREATE EVENT TRIGGER %I ON %I WHEN TAG IN (%s) EXECUTE FUNCTION _tidemark.%I()' ELSE 'DROP EVENT TRIGGER %I' END,
    'tidemark_fence_' || suffix, event, (SELECT string_agg(quote_literal(tag), ', ') FROM unnest(tags) AS tag), keeper);
END $$;
CREATE FUNCTION _tidemarkadmin.withhold(t regclass, holder regrole)
RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$ BEGIN
  EXECUTE format('REVOKE SELECT, INSERT, UPDATE, DELETE, TRUNCATE ON %s FROM %s CASCADE', t, coalesce(nullif(holder, 0)::regrole::text, 'PUBLIC'));
END $$;
REVOKE ALL ON ALL FUNCTIONS IN SCHEMA _tidemarkadmin FROM PUBLIC;
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA _tidemarkadmin TO tidemark;
GRANT USAGE ON SCHEMA _tidemarkadmin TO tidemark;
