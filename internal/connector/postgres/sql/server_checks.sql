-- What is known of the server's release, and of what manages it. The rows are as in standing_checks.sql.
SELECT format('PostgreSQL %s has faults in logical decoding that can lose changes or stop the log around a schema change', current_setting('server_version')),
       format('update it to %s.%s or later', mended / 10000, mended % 10000), false
FROM pg_catalog.unnest('{150014, 160010, 170006}'::int[]) AS mended, current_setting('server_version_num') AS version
WHERE version::int / 10000 = mended / 10000 AND version::int < mended
UNION ALL
SELECT 'Patroni drops a replication slot that it does not know, after which everything is copied again',
       format('see that patronictl show-config has ignore_slots: [{type: logical, plugin: pgoutput, database: %s}]', to_json(current_database())), true
WHERE EXISTS (SELECT FROM pg_stat_activity WHERE application_name ^@ 'Patroni')
