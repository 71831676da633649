package replay

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// LaneOf implements side.Receiver.
func (s *Receiver) LaneOf(t *record.Table, key record.Key) int {
	if s.Config.Placement.OneLane(t, t.Collided()) {
		return int(xxh3.HashString(t.Name) % store.Lanes)
	} else if turn, quiet := s.Config.Placement.Quiet[t.Name]; quiet {
		return turn % store.Lanes
	}
	return record.PartOf(t.Slot(key), store.Lanes)
}

// Cursors implements side.Receiver.
func (s *Receiver) Cursors(ctx context.Context, _ int) (side.Cursors, error) {
	return s.State.Cursors(ctx)
}

// SetCursors implements side.Receiver.
func (s *Receiver) SetCursors(ctx context.Context, _ int, cursors side.Cursors) error {
	return s.State.SetCursors(ctx, cursors)
}

// Apply implements side.Receiver. A row that exists is updated, since the database's other subscribers see what replay does.
// It returns only once a failover would keep the cursors, which may be those of an earlier try. So no lane knows of one that goes back.
func (s *Receiver) Apply(ctx context.Context, batch side.Batch) (verdict error) {
	err := s.WriteKept(ctx, func() bool {
		verdict = s.applyByTheRules(ctx, batch)
		return verdict == nil || errors.Is(verdict, side.ErrCursorMoved)
	})
	return cmp.Or(err, verdict)
}

// applyByTheRules tries again while the tables' rules change under it.
func (s *Receiver) applyByTheRules(ctx context.Context, batch side.Batch) error {
	s.FollowClients(ctx, s.Pools.Replay)
	for unconfined := 0; ; {
		err := s.applyFamilies(ctx, batch)
		if s.reader.NoteCrowding(err); !state.Transient(err) || errors.Is(err, catalog.ErrChanged) {
			s.replayed.Clear() // a table at the other end of a foreign key may have changed, too
		}
		if unconfined < len(s.Config.Tables) && s.Unconfine(ctx, err) {
			unconfined++
		} else if state.Code(err) != state.RulesChanged {
			return err
		}
	}
}

// applyUnderKnownRules runs some updates, looks for the rows that are expected, and then writes a batch of whole rows.
func (s *Receiver) applyUnderKnownRules(ctx context.Context, batch side.Batch, turn, updates []store.Query, expected []step) error {
	steps, err := s.plan(ctx, batch.Changes)
	if err != nil {
		return err
	}
	begin := []store.Query{{SQL: "BEGIN"}}
	for _, move := range batch.Moves() {
		begin = append(begin, store.FromState(s.State.Advance(move)))
	}
	begin = append(begin, turn...)
	collides, waited := slices.ContainsFunc(steps, func(s step) bool { return s.fresh || s.table.Table.MayCollide() }), false
	if collides {
		// Two lanes that trade unique values wait for each other, which the server notices only after a second.
		begin = append(begin, store.Query{SQL: "SET LOCAL lock_timeout = '50ms'"})
	}
	marks, err := s.planMarks(ctx, batch)
	if err != nil {
		return err
	}
	steps = slices.Concat(expected, marks, steps)
	return s.State.ClaimLanes(ctx, func() error {
		if len(steps)+len(turn)+len(updates) == 0 { // One message is one transaction.
			return s.Pools.Replay.AcquireFunc(ctx, func(conn *pgxpool.Conn) error { return store.Run(ctx, conn, begin[1:]...) })
		}
		if waited && collides && !batch.Together { // trying again alone, the lanes would lock each other out again
			return side.ErrBlocked
		}
		waited = true
		err := store.BlamingRows(s.replay(ctx, batch, slices.Concat(begin, updates), steps, applyAtOnce))
		if store.MayBeOfRows(err) && len(updates) == 0 {
			err = s.replay(ctx, batch, begin, steps, applyByParts)
		}
		return err
	})
}

// writer begins a transaction and takes the steps.
type writer func(ctx context.Context, conn *pgxpool.Conn, begin []store.Query, steps []step) ([]movement, error)

// replay commits the transaction that write begins.
func (s *Receiver) replay(ctx context.Context, batch side.Batch, begin []store.Query, steps []step, write writer) error {
	conn, err := s.Pools.Replay.Acquire(ctx)
	if err != nil {
		return err
	}
	defer Release(ctx, conn)
	movements, err := write(ctx, conn, begin, steps)
	if _, rejected := errors.AsType[*side.RejectedError](err); rejected { // the rows may only lack a column that has just been added
		return cmp.Or(store.Run(ctx, conn, requireRules(steps)), err)
	} else if err != nil {
		return err
	}
	end, err := noteDoubts(batch, movements)
	if err != nil {
		return err
	}
	if len(steps) > 0 {
		end = append(end, requireRules(steps))
	}
	return store.Run(ctx, conn, append(end, store.Query{SQL: "COMMIT"})...)
}

func requireRules(steps []step) store.Query {
	var tables []int64
	var versions int64
	for _, s := range steps {
		if !slices.Contains(tables, int64(s.table.OID)) {
			tables, versions = append(tables, int64(s.table.OID)), versions+s.table.version
		}
	}
	return store.FromState(state.RequireRules(tables, versions))
}

// Release rolls back an open transaction. If that fails, the pool drops the connection.
func Release(ctx context.Context, conn *pgxpool.Conn) {
	if conn.Conn().PgConn().TxStatus() != 'I' {
		_ = store.Run(ctx, conn, store.Query{SQL: "ROLLBACK"})
	}
	conn.Release()
}

func applyAtOnce(ctx context.Context, conn *pgxpool.Conn, begin []store.Query, steps []step) (movements []movement, err error) {
	queries := slices.Clone(begin)
	for _, step := range steps {
		more, err := step.queries(step.changes, &movements)
		if err != nil {
			return nil, err
		}
		for _, q := range more {
			q.Recurs = step.marks == nil // Those name their lane.
			queries = append(queries, q)
		}
	}
	if len(queries) >= store.ManyStatements {
		queries = slices.Insert(queries, 1, store.KeepPlans)
	}
	err = store.Run(ctx, conn, queries...)
	return movements, err
}

// plan orders a batch's work, table by table.
func (s *Receiver) plan(ctx context.Context, changes []side.Change) (steps []step, err error) {
	var tables []*record.Table
	byTable := map[*record.Table][]side.Change{}
	for _, change := range changes {
		if change.Kind > side.Delete || change.Kind == side.Put && (change.Row == nil || change.Row.Partial()) {
			return nil, errors.New("a batch may hold only deletes and whole rows")
		}
		if byTable[change.Table] == nil {
			tables = append(tables, change.Table)
		}
		byTable[change.Table] = append(byTable[change.Table], change)
	}
	for _, t := range tables {
		table, err := s.replayedAs(ctx, t)
		if err != nil {
			return nil, err
		}
		steps = table.appendSteps(steps, byTable[t])
	}
	return steps, nil
}

// appendSteps writes a table with every version in rounds, each with no key twice.
func (t *replayed) appendSteps(steps []step, changes []side.Change) []step {
	for rest := changes; len(rest) > 0; {
		round := rest[:roundLength(t.Table, rest)]
		rest = rest[len(round):]
		var puts, fresh []side.Change
		for _, put := range ofKind(side.Put, round) {
			if t.embedded && put.Inserted {
				fresh = append(fresh, put)
			} else {
				puts = append(puts, put)
			}
		}
		planned := []step{{table: t, changes: ofKind(side.Delete, round)}}
		if identities := t.fixedColumns(); len(identities) > 0 { // Only a new row can have another number there.
			planned = append(planned, step{table: t, changes: puts, ifChanged: identities})
		}
		for _, s := range append(planned, step{table: t, changes: puts, inserts: true, later: rest}, step{table: t, changes: fresh, inserts: true, fresh: true}) {
			if len(s.changes) > 0 {
				steps = append(steps, s)
			}
		}
	}
	return steps
}

func ofKind(kind side.ChangeKind, changes []side.Change) []side.Change {
	return slices.DeleteFunc(slices.Clone(changes), func(c side.Change) bool { return c.Kind != kind })
}

func roundLength(t *record.Table, changes []side.Change) int {
	if t.EveryVersion {
		seen := map[string]bool{}
		for i, change := range changes {
			if seen[string(change.Key)] {
				return i
			}
			seen[string(change.Key)] = true
		}
	}
	return len(changes)
}
