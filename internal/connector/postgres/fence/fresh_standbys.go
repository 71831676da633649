package fence

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/standby"
	"github.com/tidemark/tidemark/internal/core/side"
)

// followers ends a query for the standbys that stream from a server. A backup and an archiver replay nothing, which only some users are shown.
const followers = `
	FROM pg_stat_replication r JOIN pg_stat_activity a USING (pid)
	WHERE a.datid IS NULL AND (replay_lsn IS NOT NULL OR r.state IS NULL AND r.application_name NOT IN ('pg_basebackup', 'pg_receivewal'))`

// aboutStandby fills a reachedStandby, of a server that streams. Its name is the one that it gives its primary, or empty if this user is not shown that.
const aboutStandby = `
	SELECT json_build_object('Started', pg_postmaster_start_time(), 'Followers', ARRAY(SELECT r.application_name ` + followers + `), 'Name', coalesce(
		substring(conninfo FROM ' application_name' || $1), substring(conninfo FROM ' fallback_application_name' || $1), ''))
	FROM pg_stat_wal_receiver`

// settingValue follows a setting's name in a connection string, where the server shows it with no quotes.
const settingValue = `=((?:(?! [a-z_]+=).)*)`

type reachedStandby struct {
	// Started tells servers apart, since one may have several addresses.
	Started   time.Time
	Name      string
	Followers []string
}

// FreshStandbysOutOfReach finds the standbys on which closeStandbys could not end a transaction that goes on reading a closed table.
func (s *Keeper) FreshStandbysOutOfReach(ctx context.Context) (risks []side.Problem, err error) {
	var names []string
	var flushed string
	err = s.Pools.Control.QueryRow(ctx, "SELECT ARRAY(SELECT r.application_name "+followers+"), pg_current_wal_flush_lsn()::text").Scan(&names, &flushed)
	if len(names) == 0 {
		return nil, err
	}
	reached, silent, err := s.reachStandbys(ctx)
	if err != nil {
		return nil, err
	}
	var accounted []string
	for _, r := range reached {
		names, accounted = append(names, r.Followers...), append(accounted, r.Name)
	}
	if silent > 0 { // One whose address is known, and that has stopped for its primary too, is reached when it is back.
		rows, _ := s.Pools.Control.Query(ctx, "SELECT r.application_name "+followers+" AND write_lsn < $1::text::pg_lsn LIMIT $2", flushed, silent)
		stopped, err := pgx.CollectRows(rows, pgx.RowTo[string])
		if err != nil {
			return nil, err
		}
		accounted = append(accounted, stopped...)
	}
	for _, name := range unaccounted(names, accounted) {
		risks = append(risks, side.Problem{
			Text: fmt.Sprintf("the standby %q is out of Tidemark's reach, and transactions there could go on reading stale rows", name),
			Fix: fmt.Sprintf("add it to the URL as %s=host:port, and see that %s has pg_read_all_stats",
				standby.Parameter, catalog.Quote(s.Pools.Control.Config().ConnConfig.User)),
			Lost: "standby." + name, Warning: true,
		})
	}
	return risks, nil
}

// reachStandbys returns the standbys that answer, and counts the addresses that do not.
func (s *Keeper) reachStandbys(ctx context.Context) (reached []reachedStandby, silent int, _ error) {
	servers, err := s.Pools.Standbys.All(ctx)
	answers := make([]reachedStandby, len(servers))
	failures := fanout.All(len(servers), fanout.NoLimit, func(i int) error { return servers[i].Ask(ctx, aboutStandby, settingValue, &answers[i]) })
	for i, answer := range answers {
		if errors.Is(failures[i], context.DeadlineExceeded) || pgconn.Timeout(failures[i]) {
			silent++
		} else if failures[i] == nil && !slices.ContainsFunc(reached, func(r reachedStandby) bool { return r.Started.Equal(answer.Started) }) {
			reached = append(reached, answer)
		}
	}
	return reached, silent, err
}

// unaccounted returns the names that are left, in order, when each of the accounted has taken one. Many standbys share a name.
// An empty one may be any, so those count only if there are enough for all that are left.
func unaccounted(names, accounted []string) []string {
	nameless := 0
	for _, name := range accounted {
		if place := slices.Index(names, name); place >= 0 {
			names = slices.Delete(names, place, place+1)
		} else if name == "" {
			nameless++
		}
	}
	if nameless >= len(names) {
		return nil
	}
	slices.Sort(names)
	return slices.Compact(names)
}
