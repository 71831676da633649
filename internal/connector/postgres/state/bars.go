package state

import (
	"context"
	"time"
)

// barringTime bounds a call of Bar, whose caller also has grants to look after.
const barringTime = 250 * time.Millisecond

// Unbarred returns, in a random order, the closed tables and partitions that have had no bar since the last switch.
func (s State) Unbarred(ctx context.Context) ([]uint32, error) {
	return collect[uint32](ctx, s, "SELECT member FROM _tidemark.unbarred ORDER BY random()")
}

// InUse returns the relations that a session other than Tidemark's has locked, on the server to which s connects.
func (s State) InUse(ctx context.Context) ([]uint32, error) {
	return collect[uint32](ctx, s, `
		SELECT DISTINCT relation FROM pg_locks JOIN pg_stat_activity USING (pid)
		WHERE relation IS NOT NULL AND datname = current_database() AND usesysid IS NOT NULL AND application_name <> 'tidemark'`)
}

// Bar bars the first few of some tables. It passes over one whose lock it cannot get.
func (s State) Bar(ctx context.Context, tables []uint32) (err error) {
	deadline := time.Now().Add(barringTime)
	for i := 0; i < len(tables) && err == nil && (i == 0 || time.Now().Before(deadline)); i++ {
		err = unlessBusy(s.exec(ctx, "SELECT _tidemark.bar($1, oid) FROM pg_class WHERE oid = $2", s.Migration, tables[i]))
	}
	return unlessOvertaken(err)
}
