package store

import (
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/confine"
	"github.com/tidemark/tidemark/internal/connector/postgres/primary"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Replay and the gateway run the application's checks, triggers and generated columns, whose
// results depend on the session. So their sessions have the settings of the first of app_users.

var (
	//go:embed sql/app_settings.sql
	appSettingsQuery string
	//go:embed sql/settings_checks.sql
	settingsChecks string
)

const moneySetting = "lc_monetary"

// meaningSettings can change what an expression gives.
var meaningSettings = append(slices.Sorted(maps.Keys(value.Styles)),
	"search_path", "standard_conforming_strings", "backslash_quote", "transform_null_equals", "timezone_abbreviations",
	"default_text_search_config", "xmlbinary", "lc_numeric", "lc_time", moneySetting)

// adoptSettings prefers those in $3, and keeps each style under a name of its own, for value.Pinned to go back to. The search
// path ends with the migration's own, which has the keys' operators, and lets nothing come before pg_catalog.
var adoptSettings = `
	SELECT pg_catalog.set_config(name, CASE WHEN name <> 'search_path' THEN setting ELSE regexp_replace(
	           replace(replace(setting, '"$user"', '$user'), '$user', quote_ident($1)) || ', ' || current_setting('search_path'), '[[:<:]]pg_catalog[[:>:]]', 'pg_none', 'g') END, false),
	       CASE WHEN name !~ '[.]' THEN pg_catalog.set_config('` + value.KeptPrefix + `' || name, setting, false) END
	FROM (SELECT name, coalesce($3::text::jsonb ->> name, setting) AS setting FROM (` + appSettingsQuery + `) AS defaults) AS app`

// laterUserPrefix and a user's place in app_users name a setting in which a session keeps that user's own settings.
const laterUserPrefix = "tidemark.app_user_"

// keepLaterUsers notes, for each of the users $3, how its settings of the application's own differ from those of the first, $1.
var keepLaterUsers = `
	WITH first_user AS MATERIALIZED (` + appSettingsQuery + `)
	SELECT pg_catalog.set_config('` + laterUserPrefix + `'::text || place::text, coalesce((
		SELECT pg_catalog.json_object_agg(name, coalesce(later.setting, (SELECT reset_val FROM pg_catalog.pg_settings s WHERE lower(s.name) = first_user.name), ''))
		FROM first_user FULL JOIN (` + strings.ReplaceAll(appSettingsQuery, "$1::text", "login") + `) AS later USING (name)
		WHERE later.setting IS DISTINCT FROM first_user.setting)::text, '{}'), false)
	FROM pg_catalog.unnest($3::text[]) WITH ORDINALITY AS users (login, place) WHERE place > 1`

func appUser(config side.Config) string {
	if len(config.AppUsers) == 0 {
		return ""
	}
	return config.AppUsers[0]
}

// moneyLocale returns the locale that the tables' money is written in, if they have any.
func moneyLocale(tables []*record.Table) (locale string, found bool) {
	for _, t := range tables {
		if t.MoneyLocale != "" {
			return t.MoneyLocale, true
		}
		found = found || slices.ContainsFunc(t.Columns, func(c record.Column) bool { return strings.HasPrefix(c.Native, "money") })
	}
	return "C", found
}

// unpin leaves settings as the server gives them.
func unpin(config *pgxpool.Config, names ...string) {
	maps.DeleteFunc(config.ConnConfig.RuntimeParams, func(given, _ string) bool { return slices.Contains(names, strings.ToLower(given)) })
}

// pinMoney has every session, the log's too, read and write money in the tables' locale.
// It is set once connected, which leaves the server's own to be seen.
func pinMoney(config *pgxpool.Config, tables []*record.Table) {
	locale, _ := moneyLocale(tables)
	unpin(config, moneySetting)
	before := config.ConnConfig.AfterConnect
	config.ConnConfig.AfterConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		if err := before(ctx, conn); err != nil {
			return err
		}
		return conn.Exec(ctx, "SET "+moneySetting+" = "+catalog.Quote(locale)).Close()
	}
}

// asApplication returns the configuration of sessions that have the application's settings.
func asApplication(config *pgxpool.Config, migration side.Config, clients *clients) *pgxpool.Config {
	config = config.Copy()
	names := slices.Clone(meaningSettings)
	if _, pinned := moneyLocale(migration.Tables); pinned {
		names = slices.DeleteFunc(names, func(name string) bool { return name == moneySetting })
	}
	unpin(config, slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == "search_path" })...)
	before := config.AfterConnect
	config.AfterConnect = func(ctx context.Context, conn *pgx.Conn) error {
		if len(migration.AppUsers) > 1 {
			if _, err := conn.Exec(ctx, keepLaterUsers, pgx.QueryExecModeExec, appUser(migration), []string{}, migration.AppUsers); err != nil {
				return err
			}
		}
		agreed, _ := json.Marshal(clients.settings()) // Strings always can be.
		if _, err := conn.Exec(ctx, adoptSettings, pgx.QueryExecModeExec, appUser(migration), names, string(agreed)); err != nil || before == nil {
			return err
		}
		return before(ctx, conn)
	}
	return config
}

// appMoneyLocale returns the locale in which the application sees money.
func (s *Store) appMoneyLocale(ctx context.Context) (string, error) {
	var locale string
	err := s.Pools.Control.QueryRow(ctx, "SELECT setting FROM ("+appSettingsQuery+") AS app WHERE name = ANY ($2)",
		appUser(s.Config), []string{moneySetting}).Scan(&locale)
	if language, _, _ := strings.Cut(locale, "."); language == "POSIX" || language == "C" {
		locale = "C"
	}
	return locale, err
}

// CheckSettings refuses what keeps a session from being like the application's.
func (s *Store) CheckSettings(ctx context.Context, relations map[string]*catalog.Relation) ([]side.Problem, error) {
	_, holdsMoney := moneyLocale(s.Config.Tables)
	conn, err := primary.Connect(ctx, s.Pools.Gateway, func(config *pgx.ConnConfig) {
		config.AfterConnect = nil // pg_settings tells where a value came from only until it is set
	})
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	var settings string
	if err := conn.QueryRow(ctx, "SELECT pg_catalog.jsonb_agg(app) FROM ("+appSettingsQuery+") AS app", appUser(s.Config), meaningSettings).Scan(&settings); err != nil {
		return nil, err
	} else if _, err := conn.Exec(ctx, confine.PinPath); err != nil {
		return nil, err
	}
	var problems []side.Problem
	rows, _ := conn.Query(ctx, "WITH app AS (SELECT * FROM jsonb_to_recordset($2) AS app (name text, setting text, known boolean))"+settingsChecks, appUser(s.Config), settings, OIDsOf(relations), holdsMoney)
	var p side.Problem
	if _, err := pgx.ForEachRow(rows, []any{&p.Text, &p.Fix}, func() error { problems = append(problems, p); return nil }); err != nil {
		return nil, fmt.Errorf("read the application's settings: %w", err)
	}
	return problems, nil
}
