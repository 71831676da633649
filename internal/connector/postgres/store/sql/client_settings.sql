-- The settings that clients have set themselves, each with its values that differ in effect. It follows the application's defaults, named app.
-- Two time zones are alike if they have had the same offsets at four times of the past year.
SELECT name, array_agg(setting ORDER BY setting) FROM (
    SELECT DISTINCT ON (name, effect) name, used.setting
    FROM _tidemark.client_settings c JOIN app USING (name),
    LATERAL (SELECT CASE WHEN by_client THEN c.setting ELSE app.setting END) AS used (setting),
    LATERAL (SELECT CASE name WHEN 'search_path' THEN ARRAY[translate(used.setting, '" ', '')] ELSE (ARRAY[
        set_config('timezone', used.setting, true), to_char(now(), 'OF'), to_char(now() - interval '2190 h', 'OF'),
        to_char(now() - interval '4380 h', 'OF'), to_char(now() - interval '6570 h', 'OF')])[2:] END) AS e (effect)
    WHERE name IN (SELECT name FROM _tidemark.client_settings WHERE by_client)
    ORDER BY name, effect, NOT by_client, used.setting
) AS different GROUP BY name
