package store

import (
	"context"
	_ "embed"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A client may set its time zone or search path itself, as JDBC does the first. The fence's guard notes those,
// and where all clients agree, replay and the gateway take theirs in place of the user's defaults.

var (
	//go:embed sql/client_settings.sql
	clientSettingsQuery string
	//go:embed sql/setting_dependents.sql
	settingDependentsQuery string
)

// clientsGap is how often a side that is in use reads the notes.
const clientsGap = time.Second

// clients has what the application's clients agree on.
type clients struct {
	// agreed is nil until the notes have been read.
	agreed atomic.Pointer[map[string]string]
	due    atomic.Pointer[time.Time]
}

func (c *clients) settings() map[string]string {
	if agreed := c.agreed.Load(); agreed != nil {
		return *agreed
	}
	return map[string]string{}
}

// clientSettings returns the different values of each setting that a client has set. The pool's sessions must be like the application's.
func (s *Store) clientSettings(ctx context.Context, pool *pgxpool.Pool) (map[string][]string, error) {
	values := map[string][]string{}
	var noted bool
	if err := pool.QueryRow(ctx, "SELECT pg_catalog.to_regclass('_tidemark.client_settings') IS NOT NULL").Scan(&noted); err != nil || !noted {
		return values, err
	}
	batch := &pgx.Batch{}
	batch.Queue("SELECT pg_catalog.set_config('search_path', 'pg_catalog', true)")
	batch.Queue("WITH app AS MATERIALIZED ("+appSettingsQuery+")\n"+clientSettingsQuery, appUser(s.Config), []string{"timezone", "search_path"}).Query(func(rows pgx.Rows) error {
		var name string
		var some []string
		_, err := pgx.ForEachRow(rows, []any{&name, &some}, func() error { values[name] = slices.Clone(some); return nil })
		return err
	})
	return values, pool.SendBatch(ctx, batch).Close()
}

// FollowClients comes before work in a pool that has the application's settings. It replaces the sessions if those have changed.
func (s *Store) FollowClients(ctx context.Context, pool *pgxpool.Pool) {
	c := s.Pools.clients
	due := c.due.Load()
	if s.Config.Migration == "" || due != nil && (time.Now().Before(*due) || !c.due.CompareAndSwap(due, new(time.Now().Add(clientsGap)))) {
		return
	}
	values, err := s.clientSettings(ctx, pool)
	if err != nil { // The work meets the same failure.
		slog.Debug("the clients' settings were not read", "error", err)
		return
	}
	agreed := map[string]string{}
	for name, some := range values {
		if len(some) == 1 {
			agreed[name] = some[0]
		}
	}
	changed := !maps.Equal(c.settings(), agreed)
	if c.agreed.Store(&agreed); changed {
		s.Pools.Replay.Reset()
		s.Pools.Gateway.Reset()
	}
	c.due.Store(new(time.Now().Add(clientsGap)))
}

// ClientRisks finds the settings on which clients disagree, if a table's code could tell.
func (s *Store) ClientRisks(ctx context.Context, tables map[uint32]*catalog.Relation) (risks []side.Problem, _ error) {
	if s.Config.Migration == "" {
		return nil, nil
	}
	values, err := s.clientSettings(ctx, s.Pools.Replay)
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if len(values[name]) == 1 {
			continue
		}
		found, err := s.Risked.Get(ctx, s.State, name, func() (found []side.Problem, _ error) {
			var dependent *string
			err := s.Pools.Control.QueryRow(ctx, settingDependentsQuery, slices.Collect(maps.Keys(tables)), name).Scan(&dependent)
			if dependent != nil {
				found = append(found, side.Problem{Text: *dependent})
			}
			return found, err
		})
		if err != nil {
			return nil, err
		}
		for _, dependent := range found {
			risks = append(risks, side.Problem{
				Text: fmt.Sprintf("the application's clients write with different values of %s, %q, and %s may depend on it, which replay and the gateway run under the default of %s",
					name, values[name], dependent.Text, appUser(s.Config)),
				Fix:  fmt.Sprintf("if some clients only lack the others' value, give it to them with ALTER ROLE %s SET %s", catalog.Quote(appUser(s.Config)), name),
				Lost: "clients_" + name,
			})
		}
	}
	return risks, nil
}
