-- Warnings of check and of status. The rows are as in standing_checks.sql.
SELECT format('the migration''s user cannot act as %I, so on PostgreSQL the gateway refuses that user''s writes that fire a trigger', rolname),
       format('GRANT %I TO %I%s', rolname, current_user, CASE WHEN pg_has_role(oid, 'MEMBER') THEN ' WITH SET TRUE' END), true
FROM pg_roles WHERE rolname IN (TABLE app_users) AND CASE
    WHEN NOT pg_has_role(oid, CASE WHEN current_setting('server_version_num')::int >= 160000 THEN 'SET' ELSE 'MEMBER' END) THEN EXISTS (
        SELECT FROM pg_trigger JOIN pg_proc f ON f.oid = tgfoid WHERE NOT tgisinternal AND NOT prosecdef
        AND tgrelid IN (SELECT member FROM members UNION SELECT tgrelid FROM pg_trigger WHERE tgname = 'tidemark_fence')) END
