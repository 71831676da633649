package postgres

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/standby"
	"github.com/tidemark/tidemark/internal/core/side"
)

// freshStandbys lists by name the standbys whose replay commits may wait for. Only these promise a reader every acknowledged write.
const freshStandbys = `
	SELECT r.application_name FROM pg_stat_replication r JOIN pg_stat_activity a USING (pid)
	WHERE a.datid IS NULL AND sync_state IS DISTINCT FROM 'async' AND current_setting('synchronous_standby_names') <> ''
	  AND ((SELECT reset_val FROM pg_settings WHERE name = 'synchronous_commit') = 'remote_apply' OR EXISTS (
	      SELECT FROM pg_db_role_setting, pg_catalog.unnest(setconfig) AS setting
	      WHERE lower(setting) = 'synchronous_commit=remote_apply' AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))))
	ORDER BY 1`

// streamsAs finds which of the names $1 a standby gives its primary.
const streamsAs = `
	SELECT name FROM pg_stat_wal_receiver, pg_catalog.unnest($1::text[]) AS name
	WHERE strpos(conninfo || ' ', CASE WHEN conninfo ~ ' application_name=' THEN ' ' ELSE ' fallback_' END || 'application_name=' || name || ' ') > 0`

// freshStandbysOutOfReach finds those on which closeStandbys could not end a transaction that goes on reading a closed table.
func (s *Side) freshStandbysOutOfReach(ctx context.Context) (risks []side.Problem, err error) {
	rows, _ := s.pools.control.Query(ctx, freshStandbys)
	names, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if len(names) == 0 {
		return nil, err
	}
	servers, err := s.pools.standbys.All(ctx)
	reached := make([]string, len(servers))
	failures := fanout.All(len(servers), fanout.NoLimit, func(i int) error { return servers[i].Ask(ctx, streamsAs, names, &reached[i]) })
	for i, name := range reached {
		if place := slices.Index(names, name); failures[i] == nil && place >= 0 {
			names = slices.Delete(names, place, place+1)
		}
	}
	for _, name := range slices.Compact(names) {
		risks = append(risks, side.Problem{
			Text: fmt.Sprintf("commits wait for the standby %q to apply them, so its readers expect every write, but Tidemark cannot reach it to end the transactions that would go on reading the closed tables there", name),
			Fix: fmt.Sprintf("add it to the URL as %s=host:port, and see that %s has pg_read_all_stats",
				standby.Parameter, catalog.Quote(s.pools.control.Config().ConnConfig.User)),
			Lost: "standby." + name,
		})
	}
	return risks, err
}
