package serve

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/connector/postgres/wal"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// maxResultRowBytes is the most that the gateway reads of one row, in the server's form.
	maxResultRowBytes = 32 << 20
	// With over drainedOps still to answer, a transaction that has run out of room drops its connection.
	drainedOps = 2
)

// Execute implements side.Executor. Triggers and foreign keys run.
func (s *Server) Execute(ctx context.Context, knownAttempt uint64, txns []side.Txn) []side.Outcome {
	if err := s.Pools.Primary.Vouch(ctx); err != nil {
		return slices.Repeat([]side.Outcome{{Err: s.refusal(err)}}, len(txns))
	}
	s.FollowClients(ctx, s.Pools.Gateway)
	outcomes, room := make([]side.Outcome, len(txns)), side.RoomFor(ctx)
	var group errgroup.Group
	group.SetLimit(store.GatewayConnections)
	for i, txn := range txns {
		group.Go(func() error {
			t := transaction{Txn: txn, knownAttempt: knownAttempt, room: room, takenBytes: make([]int, len(txn))}
			for outcomes[i] = s.execute(ctx, &t); t.triesAgain(outcomes[i].Err) && ctx.Err() == nil; {
				outcomes[i] = s.executeAgain(ctx, &t, outcomes[i].Err)
			}
			if s.Config.Migration == "" && errors.Is(outcomes[i].Err, side.ErrForbidden) {
				outcomes[i].Err = cmp.Or(s.fenceOfMoved(ctx, txn), outcomes[i].Err)
			}
			return nil
		})
	}
	_ = group.Wait() // each error is in its outcome
	return outcomes
}

// executeAgain leaves most of the connections to the transactions that have not run into a lock's timeout.
func (s *Server) executeAgain(ctx context.Context, t *transaction, refusal error) side.Outcome {
	if state.Code(refusal) == state.LockNotAvailable {
		if side.IsPrompt(ctx) {
			return side.Outcome{Err: side.ErrHeld}
		} else if s.stalls.waiting.Acquire(ctx, 1) != nil {
			return side.Outcome{Err: refusal}
		}
		defer s.stalls.waiting.Release(1)
	}
	return s.execute(ctx, t)
}

// transaction is one of the application's, through all its tries.
type transaction struct {
	side.Txn
	knownAttempt uint64
	room         *side.Room
	// takenBytes is the room that each op has taken.
	takenBytes []int
	// rows has each op's row in the present try.
	rows []record.Row
	// relations has each op's table, and actAs takes the application's role.
	relations []*catalog.Relation
	actAs     []store.Query
	// unlessCascaded has, for each op with After, the condition that it stands for.
	unlessCascaded []string
	// checks follow the first actAs, and serializes is the guess that they test.
	checks     []store.Query
	serializes *atomic.Bool
	// stripes are those of a writer's keys. onlookers, if the present try has one snapshot throughout, can see past that.
	stripes   []int64
	onlookers *pgxpool.Pool
	// unlocked has an op for each key that the present try found no row to lock for. overtaken is its error if a rival gives one a row.
	unlocked  map[side.RowID]int
	overtaken error
	// probes has each write come with a read of its key, to tell why it wrote nothing.
	probes, wasForbidden bool
	passedOver           int
	// missed says that a lone read has found no row in a partitioned table.
	missed bool
	// metIdentity says that a try has set a column that had become an identity.
	metIdentity bool
}

// triesAgain reports whether a try that ended with err is to be followed by another. Only a refusal can be.
func (t *transaction) triesAgain(err error) bool {
	switch {
	case !side.Refused(err):
		return false
	case errors.Is(err, store.ErrNewDefaults), errors.Is(err, store.ErrOtherIsolation):
		return true
	case errors.Is(err, errPassedOver), t.probes && errors.As(err, new(store.MisroutedError)):
		t.passedOver++
		return t.passedOver < passedOverTries
	case errors.Is(err, errNoRowWritten), errors.As(err, new(store.MisroutedError)),
		// A trigger or a check is run before an insert meets its key, and a resent payment has to hear that it exists.
		store.IsBadValue(err) && !t.probes && slices.ContainsFunc(t.Txn, func(op record.Op) bool { return op.Kind == record.Insert }):
		t.probes = true
		return true
	case errors.Is(err, store.ErrNewIdentity) && !t.metIdentity:
		t.metIdentity = true
		return true
	case errors.Is(err, side.ErrForbidden) && !t.wasForbidden:
		// A read takes its snapshot before it waits for a move of the fence. So it may see the old fence beside the new grants.
		// Any transaction may have asked for the rights to a table that was replaced while it waited, which the next try finds.
		t.wasForbidden = true
		return true
	}
	return errors.Is(err, errOvertaken) || errors.Is(err, errReplaced) || store.LostRace(err) || state.Code(err) == state.LockNotAvailable // see gatewaySettings
}

func (s *Server) execute(ctx context.Context, t *transaction) side.Outcome {
	t.rows, t.unlocked, t.overtaken = make([]record.Row, len(t.Txn)), map[side.RowID]int{}, errOvertaken
	running, stop := context.WithCancel(ctx)
	defer stop()
	var full error
	take := func(op int, row record.Row) error {
		if err := record.CheckGrowth(row); err != nil && t.Txn[op].Kind != record.Get {
			return err
		}
		if full = t.room.Take(max(len(row)-t.takenBytes[op], 0)); full != nil && len(t.Txn)-op > drainedOps {
			stop()
		}
		t.rows[op], t.takenBytes[op] = row, max(len(row), t.takenBytes[op])
		return full
	}
	opening, shares, err := s.begin(ctx, t)
	if err != nil {
		return side.Outcome{Err: s.refusal(err)}
	}
	conn, done, err := s.stalls.connect(ctx, s.Pools.Gateway, t.Txn)
	if err != nil {
		return side.Outcome{Err: s.refusal(err)}
	}
	defer done()
	if t.onlookers = nil; t.Writes() && t.serializes.Load() {
		defer store.AbandonSerializable(ctx, conn)
		opening, t.onlookers = append(store.BeginSerializable(t.stripes), opening[1:]...), s.Pools.Read
	}
	conn.Conn().PgConn().Frontend().SetMaxBodyLen(maxResultRowBytes)
	if err = t.runOps(running, conn, opening, shares, take); err != nil {
		if full != nil && running.Err() != nil {
			// The driver would go on reading, and the server on sending, with the locks that the next try needs.
			_ = conn.Conn().PgConn().Conn().Close()
		}
		switch {
		case errors.Is(err, store.ErrNewDefaults):
			_ = conn.Conn().Close(ctx) // It is closed either way.
		case errors.Is(err, store.ErrOtherIsolation):
			t.serializes.Store(t.onlookers == nil)
		case errors.Is(err, errReplaced), errors.Is(err, store.ErrNewIdentity):
			s.forget(t.Txn)
			t.wasForbidden = false
		case state.Code(err) == state.LockNotAvailable:
			s.stalls.note(t.Txn)
		}
		return side.Outcome{Err: s.unlessUnopened(ctx, conn, confirm(ctx, conn, s.refusal(cmp.Or(full, err))))}
	}
	position, committed, err := commit(ctx, conn, t.Writes())
	if err != nil {
		if !t.Writes() || !committed && (store.IsBadValue(err) || pgconn.SafeToRetry(err) || store.LostRace(err) || neverCommits[state.Code(err)] || errors.Is(err, errBeforeCommit)) {
			err = confirm(ctx, conn, s.refusal(err))
		}
		return side.Outcome{Err: err}
	}
	return side.Outcome{Rows: t.rows, Position: position}
}

var errUnopened = fmt.Errorf("%w: a table that was being altered in a switch has yet to be opened", side.ErrUnavailable)

// unlessUnopened returns a refusal, unless the right that it found lacking may be one that the fence has yet to give back.
func (s *Server) unlessUnopened(ctx context.Context, conn *pgxpool.Conn, refusal error) error {
	if s.Config.Migration == "" || !errors.Is(refusal, side.ErrForbidden) {
		return refusal
	}
	unopened := store.Query{SQL: "SELECT FROM _tidemark.migration WHERE step = 4 AND EXISTS (SELECT FROM _tidemark.grants WHERE NOT lent)", IfAny: errUnopened}
	if err := store.Run(ctx, conn, store.Query{SQL: "ROLLBACK"}, unopened); err != nil {
		return s.refusal(err)
	}
	return refusal
}

// neverCommits has the errors that the server can give to a COMMIT only before it has committed.
var neverCommits = map[string]bool{state.IdleInTransaction: true, state.LockNotAvailable: true}

// terminated is the code with which the server ends a session. It sends the results that it has before that.
const terminated = "57P01"

var errBeforeCommit = errors.New("the session was ended before its commit began")

// commit returns a position that is not before the commit. An error that comes with committed is from asking for that.
func commit(ctx context.Context, conn *pgxpool.Conn, writes bool) (_ side.Position, committed bool, _ error) {
	const askPosition = "SELECT pg_catalog.pg_current_wal_flush_lsn()"
	statements := []string{"COMMIT", askPosition}
	if writes {
		statements = slices.Insert(statements, 0, commitBesideOthers)
	}
	results, err := conn.Conn().PgConn().Exec(ctx, strings.Join(statements, "; ")).ReadAll()
	if writes && state.Code(err) == terminated && (len(results) == 0 || results[0].Err != nil) {
		return side.Position{}, false, fmt.Errorf("%w: %w", errBeforeCommit, err)
	}
	if at := len(statements) - 2; len(results) <= at || results[at].Err != nil {
		return side.Position{}, false, store.WithoutValues(err)
	}
	if err := requireReplicated(conn); err != nil {
		return side.Position{}, true, err
	}
	for state.Code(err) == state.LockNotAvailable { // planning it waits behind a lock on a catalog
		results, err = conn.Conn().PgConn().Exec(ctx, askPosition).ReadAll()
	}
	if err != nil {
		return side.Position{}, true, err
	}
	end, err := pglogrepl.ParseLSN(string(results[len(results)-1].Rows[0][0]))
	return wal.Before(end), true, err
}

// refusal names the failure of a transaction that certainly did not commit.
func (s *Server) refusal(err error) error {
	switch {
	case side.Refused(err):
		return err
	case store.Forbidden(err) != nil:
		return store.Forbidden(err)
	case errors.As(err, new(*pgproto3.ExceededMaxBodyLenErr)):
		return fmt.Errorf("%w: a row has over %d MiB", side.ErrTooLarge, maxResultRowBytes>>20)
	case errors.Is(err, catalog.ErrChanged) && s.Config.Migration != "": // the plan will follow
	case store.IsBadValue(err) || errors.Is(err, record.ErrMalformed) || errors.Is(err, catalog.ErrChanged) || state.Code(err) == state.FeatureNotSupported:
		return fmt.Errorf("%w: %w", side.ErrInvalid, err)
	}
	return fmt.Errorf("%w: %w", side.ErrUnavailable, err)
}

// begin returns the statements that precede a transaction's ops: those that admit it, and those that lock the rows which it only reads.
func (s *Server) begin(ctx context.Context, t *transaction) (opening, shares []store.Query, err error) {
	if err := s.forgetFormerIdentities(ctx, t.Txn); err != nil {
		return nil, nil, err
	}
	var used store.Needs
	var tables, locks []int64
	writes, migrated := t.Writes(), false
	t.relations, t.unlessCascaded = make([]*catalog.Relation, len(t.Txn)), make([]string, len(t.Txn))
	for i, op := range t.Txn {
		r, err := s.Relation(ctx, op.Table)
		if err == nil {
			t.unlessCascaded[i], err = s.unlessCascaded(ctx, r, op.After)
		}
		if err != nil {
			return nil, nil, err
		}
		if t.relations[i], used = r, used.With(r, op.Kind); writes && onlyReads(op) || t.probes && op.Kind == record.Delete {
			lock, err := t.share(i)
			if err != nil {
				return nil, nil, err
			}
			shares = append(shares, lock)
		}
		if !slices.Contains(tables, int64(r.OID)) {
			tables = append(tables, int64(r.OID))
		}
		locks = append(locks, int64(xxh3.HashSeed(op.Key, uint64(r.OID))%store.Stripes))
		migrated = migrated || s.migrates(op.Table)
	}
	opening = []store.Query{{SQL: "BEGIN"}}
	if t.needsSnapshot() {
		opening[0].SQL = "BEGIN ISOLATION LEVEL REPEATABLE READ"
	}
	if s.Config.Migration == "" {
		if migrated, err = s.State.Installed(ctx); err != nil {
			return nil, nil, err
		}
	}
	if migrated {
		opening = append(opening, store.FromState(s.State.Admit(tables, writes, t.knownAttempt)))
	}
	if opening = append(opening, checkIdentity(t.tables()), logSomething); writes {
		slices.Sort(locks)
		t.stripes = slices.Compact(locks)
		opening = append(opening, store.LockStripes("pg_advisory_xact_lock", t.stripes))
	}
	if len(s.Config.AppUsers) > 0 {
		t.actAs = []store.Query{used.ActAs(s.Config.AppUsers)}
	}
	t.checks, t.serializes = store.KeepToDefaults(s.Config.AppUsers, writes), s.Pools.Isolation.Of(used)
	return opening, shares, nil
}

func (t *transaction) needsSnapshot() bool { return !t.Writes() && (len(t.Txn) > 1 || t.missed) }

// tables returns each of the transaction's relations once.
func (t *transaction) tables() (distinct []*catalog.Relation) {
	for _, r := range t.relations {
		if !slices.ContainsFunc(distinct, func(seen *catalog.Relation) bool { return seen.OID == r.OID }) {
			distinct = append(distinct, r)
		}
	}
	return distinct
}

// runOps runs all of a transaction but its COMMIT, and passes each op's row to take.
func (t *transaction) runOps(ctx context.Context, conn *pgxpool.Conn, opening, shares []store.Query, take func(op int, row record.Row) error) error {
	if len(shares) > 0 { // The ops' statements depend on which rows there are to lock.
		if err := store.Run(ctx, conn, append(opening, shares...)...); err != nil {
			return err
		}
		opening = nil
	}
	held, err := t.holdTables()
	if err != nil {
		return err
	}
	ops, err := t.translate(take)
	if err == nil {
		err = store.Run(ctx, conn, slices.Concat(opening, held, t.actAs, t.checks, ops)...)
	}
	if err != nil {
		return err
	}
	return t.lookAgain(ctx, conn)
}

// translate returns the statements of the ops.
func (t *transaction) translate(take func(op int, row record.Row) error) (ops []store.Query, _ error) {
	for i, op := range t.Txn {
		blank := store.Query{Returns: store.ProjectAll(t.relations[i]), Take: func(row record.Row) error { return take(i, row) }}
		before, err := t.passOverRivals(i, &blank)
		q := blank
		if err := cmp.Or(err, operate(&q, op)); err != nil {
			return nil, err
		}
		q.SQL += t.unlessCascaded[i]
		judged, err := t.judged(i, q, blank)
		if err != nil {
			return nil, err
		}
		ops = append(append(ops, before...), judged...)
	}
	switch {
	case t.Writes(): // It may have waited for a table's lock while that was replaced.
		ops = append(t.keepToOwnRows(ops), checkIdentity(t.tables()))
	case t.needsSnapshot():
		ops = append(ops, checkSnapshot(t.tables())...)
	case len(t.Txn) == 1 && t.relations[0].Partitioned:
		ops[0].Judge = t.doubtMiss
	}
	return ops, nil
}

func (s *Server) migrates(t *record.Table) bool {
	return slices.ContainsFunc(s.Config.Tables, func(c *record.Table) bool { return c.Name == t.Name })
}
