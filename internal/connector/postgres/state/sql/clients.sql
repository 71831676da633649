-- The time zones and search paths under which the application has written. No session can see another's, but the guard runs in each.
CREATE TABLE IF NOT EXISTS _tidemark.client_settings (
    name      text    NOT NULL,
    setting   text    NOT NULL,
    -- Whether the client had set it. Otherwise the row stands for whatever the default now is.
    by_client boolean NOT NULL
);
ALTER TABLE _tidemark.client_settings REPLICA IDENTITY FULL;

-- It runs under the client's search path, so its names are bound here. The table has no key, for which one transaction would wait for another.
CREATE OR REPLACE FUNCTION _tidemark.note_client(users text[], memo text, entry text) RETURNS void LANGUAGE sql
BEGIN ATOMIC
    INSERT INTO _tidemark.client_settings
    SELECT lower(own.name), own.setting, (SELECT source IN ('client', 'session') FROM pg_settings s WHERE s.name = own.name)
    FROM (VALUES ('TimeZone', current_setting('TimeZone')), ('search_path', current_setting('search_path'))) AS own (name, setting)
    WHERE current_setting('session_authorization') = ANY (users) AND current_setting('tidemark.gateway', true) IS DISTINCT FROM 'on'
      AND (SELECT count(DISTINCT c.setting) < 64 AND bool_and(c.setting <> own.setting) IS NOT FALSE FROM _tidemark.client_settings c WHERE c.name = lower(own.name));
    SELECT set_config(memo, concat(current_setting(memo, true), entry), false);
END;

-- The texts by which a live side's guard tells that a note is due, and makes it. A session keeps a memo of what it has noted, and stops once that is long.
DROP FUNCTION IF EXISTS _tidemark.noting_clients;
CREATE FUNCTION _tidemark.noting_clients(m _tidemark.migration, OUT due text, OUT call text) LANGUAGE sql STABLE
BEGIN ATOMIC
    SELECT format($$(pg_catalog.strpos(pg_catalog.current_setting(%1$L, true), %2$s) OPERATOR(pg_catalog.>) 0
                     OR pg_catalog.length(pg_catalog.current_setting(%1$L, true)) OPERATOR(pg_catalog.>) 500) IS NOT TRUE$$, memo, entry),
           format('_tidemark.note_client(%L, %L, %s)', m.app_users, memo, entry)
    FROM (VALUES ('tidemark.noted_' || m.id,
        $$pg_catalog.concat('(', pg_catalog.current_setting('TimeZone'), ' ', pg_catalog.current_setting('search_path'), ')')$$)) AS texts (memo, entry);
END;
