package mongo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/changelog"
	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/connector/mongo/keylock"
	"github.com/tidemark/tidemark/internal/connector/mongo/session"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// groupOps is about the most operations that share one MongoDB transaction.
const groupOps = 1000

// BacklogOps implements side.Narrow.
func (s *Side) BacklogOps() int { return 2 * groupOps }

// TakesTurns implements side.TurnTaker. A transaction that writes locks the keys that it reads too, and a group that meets a lock is run again.
func (s *Side) TakesTurns(txn side.Txn) bool {
	return slices.ContainsFunc(txn, func(op record.Op) bool { return op.Kind == record.Get })
}

// Execute runs each shard's transactions at once, and then those that span shards.
func (s *Side) Execute(ctx context.Context, knownAttempt uint64, txns []side.Txn) []side.Outcome {
	outcomes := make([]side.Outcome, len(txns))
	rights, err := s.rights.current(ctx, s.readRights)
	if err != nil {
		return slices.Repeat([]side.Outcome{{Err: fmt.Errorf("%w: %w", side.ErrUnavailable, err)}}, len(txns))
	}
	note, room := sync.OnceValues(func() (uint64, error) { return s.note(ctx) }), side.RoomFor(ctx).Left()
	for _, shares := range s.divide(txns) {
		fanout.All(len(shares), fanout.NoLimit, func(n int) error {
			p := shares[n]
			c := &caller{knownAttempt: knownAttempt, rights: rights, note: note, shard: p.shard, room: side.NewRoom(room * len(p.txns) / len(txns))}
			for i, outcome := range s.executeShare(ctx, c, p.txns) {
				outcomes[p.at[i]] = outcome
			}
			return nil
		})
	}
	return outcomes
}

// executeShare runs groups of the transactions one after another, each group as one
// MongoDB transaction, so that those on a hot key do not conflict with each other.
func (s *Side) executeShare(ctx context.Context, c *caller, txns []side.Txn) []side.Outcome {
	outcomes := make([]side.Outcome, len(txns))
	for first := 0; first < len(txns); {
		end := first + s.groupLength(txns[first:])
		s.executeGroup(ctx, c, txns[first:end], outcomes[first:end])
		first = end
	}
	return outcomes
}

// groupLength is how many of the first transactions may share a MongoDB transaction. One that writes a key which an
// earlier one deletes starts the next group, if the table minds: in a sharded log the two would look like a change of shard key.
func (s *Side) groupLength(txns []side.Txn) (n int) {
	deleted := map[place]bool{}
	renews := func(op record.Op) bool {
		return op.Kind != record.Get && op.Kind != record.Delete && deleted[place{op.Table.Collection, string(op.Key)}]
	}
	for ops, size := 0, 0; n < len(txns) && ops < groupOps && size < documents.CommandBytes; n++ {
		if len(deleted) > 0 && slices.ContainsFunc(txns[n], renews) {
			break
		}
		for _, op := range txns[n] {
			if ops, size = ops+1, size+len(op.Row); op.Kind == record.Delete && s.sharded() && changelog.MindsDeletes(op.Table) {
				deleted[place{op.Table.Collection, string(op.Key)}] = true
			}
		}
	}
	return n
}

// caller is what holds for all the groups of one share of a call.
type caller struct {
	knownAttempt uint64
	rights       access.Rights
	room         *side.Room
	shard        int
	// note writes to each shard's oplog, once in the call.
	note func() (uint64, error)
	// settling says that a group is one transaction, which has failed as doubtful.
	settling bool
	// confirming says that a group is one transaction, which was refused before the latest write to a majority.
	confirming bool
	// singly is that of documents.Bulk.
	singly   bool
	patience patience
}

// doubtful is an op's failure that follows a write which a unique index or a check may refuse. Only MongoDB can tell, and the first failure counts.
type doubtful struct{ error }

func (s *Side) executeGroup(ctx context.Context, c *caller, txns []side.Txn, outcomes []side.Outcome) {
	commit, err := s.commitGroup(ctx, c, txns, outcomes)
	if errors.Is(err, keylock.ErrMissing) {
		if err = s.locks.Create(ctx); err == nil {
			commit, err = s.commitGroup(ctx, c, txns, outcomes)
		}
	}
	if !c.singly && documents.WantsSingly(err) {
		c.singly = true
		commit, err = s.commitGroup(ctx, c, txns, outcomes)
	}
	fault, faulty := errors.AsType[*documents.Fault](err)
	_, unknown := errors.AsType[session.UnknownCommit](err)
	switch {
	case len(txns) > 1 && (faulty || errors.Is(err, side.ErrHeld) && c.patience.halves()): // find the one to blame
		half := len(txns) / 2
		s.executeGroup(ctx, c, txns[:half], outcomes[:half])
		s.executeGroup(ctx, c, txns[half:], outcomes[half:])
		return
	case (faulty || c.settling && side.Refused(err)) && !c.confirming:
		// A transaction that is aborted may have met a write that a failover undoes. If it meets one after a majority has caught up, too, that one has stayed.
		if _, err = s.note(ctx); err == nil {
			confirming := *c
			confirming.confirming = true
			s.executeGroup(ctx, &confirming, txns, outcomes)
			return
		}
		err = fmt.Errorf("%w: confirm a refusal: %w", side.ErrUnavailable, err)
	case faulty && fault.Reason != side.OrphanInTheWay:
		err = fmt.Errorf("%w: %w", side.ErrInvalid, err)
	case err != nil && !unknown && !side.Refused(err):
		err = fmt.Errorf("%w: %w", side.ErrUnavailable, err)
	}
	for i := range outcomes {
		if outcomes[i].Position = side.EndOf(commit); err != nil {
			outcomes[i] = side.Outcome{Err: err}
		} else if _, again := errors.AsType[doubtful](outcomes[i].Err); again {
			settling := *c
			settling.settling = true
			s.executeGroup(ctx, &settling, txns[i:i+1], outcomes[i:i+1])
		}
	}
}

func (s *Side) commitGroup(ctx context.Context, c *caller, txns []side.Txn, outcomes []side.Outcome) (uint64, error) {
	// Gateways keep asking a closed side all through a switch. One plain read answers them, since a refusal is always safe.
	if s.refusing.Load() {
		if v, err := s.readView(ctx); err != nil {
			return 0, err
		} else if err := s.admitAny(v, txns, c.knownAttempt); v.Migration == s.config.Migration && err != nil {
			return 0, err
		}
	}
	var resharded map[string][]string
	if s.sharded() {
		resharded = s.reshardedKeys(ctx, txns)
		// A router takes its snapshot at the latest time that it has heard of.
		if _, err := c.note(); err != nil {
			return 0, err
		}
	}
	var st *state
	g, unlessHeld := new(group), c.patience.watch(ctx)
	defer func() { _ = c.room.Take(g.returnedBytes) }() // The group has kept within it.
	return s.withTicket(ctx, ticketed{
		purpose: forApplication, scope: scope{lists: true}, shard: &c.shard,
		admit: func(v *view) error {
			if st = &v.state; s.config.Migration != "" && v.Migration != s.config.Migration {
				return side.ErrNotPrepared
			} else if s.outdated(st) {
				return errOldPlan
			}
			return s.admitAny(v, txns, c.knownAttempt)
		},
		work: func(ctx context.Context) error {
			for i, txn := range txns {
				if outcomes[i] = (side.Outcome{Err: st.serves(txn, c.knownAttempt)}); outcomes[i].Err == nil && !side.HasOwnRights(ctx) {
					outcomes[i].Err = s.permit(c.rights, txn)
				}
			}
			g = s.newGroup(st, c.room.Left())
			g.writes.Singly, g.writes.Resharded = c.singly, resharded
			return unlessHeld(g.execute(ctx, txns, outcomes, c.settling))
		},
	})
}

func (s *Side) codecOf(t *record.Table) *mapping.Codec { return s.collectionOf(t).Codec }

// admitAny refuses a group if the fence lets none of it through. The group then takes no ticket, for which a barrier would have to wait.
func (s *Side) admitAny(v *view, txns []side.Txn, knownAttempt uint64) (refusal error) {
	for _, txn := range txns {
		if refusal = v.serves(txn, knownAttempt); refusal == nil {
			break
		}
	}
	s.refusing.Store(refusal != nil)
	return refusal
}

// serves refuses a transaction that the fence does not let through.
func (st *state) serves(txn side.Txn, knownAttempt uint64) error {
	if st.released() || st.fence().Serves(txn.Writes(), knownAttempt) {
		return nil
	}
	for _, op := range txn {
		if _, fenced := slices.BinarySearch(st.Collections, op.Table.Collection); fenced {
			return &side.FencedError{Fence: st.fence()}
		}
	}
	return nil
}

type place struct{ collection, key string }

// group runs transactions in memory, against rows read from one snapshot.
type group struct {
	side        *Side
	collections map[string]*collection
	stored      map[place]side.Entry
	// replaced has an entry for each key that is to be written, with its document if it has one.
	replaced map[place]mapping.Stored
	writes   documents.Bulk
	// written has the whole row of each write but a delete.
	written []record.Op
	// migrating lists the collections that can yet go back, in order. In the others, generated columns are the application's to write.
	migrating []string
	trials    side.Trials
	// What it reads, and what it returns, may each take roomBytes.
	roomBytes, returnedBytes int
}

func (s *Side) newGroup(st *state, roomBytes int) *group {
	return &group{side: s, migrating: st.closed(), roomBytes: roomBytes, collections: map[string]*collection{}, stored: map[place]side.Entry{}, replaced: map[place]mapping.Stored{}}
}

// execute runs the transactions that have no error yet, within the context's transaction.
func (g *group) execute(ctx context.Context, txns []side.Txn, outcomes []side.Outcome, settling bool) error {
	var admitted []side.Txn
	for i, txn := range txns {
		if outcomes[i].Err == nil {
			admitted = append(admitted, txn)
		}
	}
	if err := g.read(ctx, txns, outcomes); err != nil {
		return err
	}
	g.askSource(ctx, admitted)
	refusal := g.runAll(txns, outcomes, settling)
	if err := g.side.locks.Take(ctx, admitted, g.written, g.side.codecOf); err != nil {
		return err
	}
	// Either error undoes the writes.
	return cmp.Or(g.writes.Send(ctx, g.side.sharded()), refusal)
}

func (g *group) read(ctx context.Context, txns []side.Txn, outcomes []side.Outcome) error {
	keys := map[string][]record.Key{}
	for i, txn := range txns {
		for _, op := range txn {
			name := op.Table.Collection
			if name == "" {
				outcomes[i].Err = fmt.Errorf("%w: table %q has no collection", side.ErrInvalid, op.Table.Name)
			}
			if outcomes[i].Err != nil {
				break
			}
			if g.collections[name] == nil {
				g.collections[name] = g.side.collectionOf(op.Table)
			}
			if op.Row != nil {
				g.replaced[place{name, string(op.Key)}] = mapping.Stored{}
			}
			if op.Kind != record.Delete && (op.Kind != record.Put || !g.canGoBack(name) || len(op.Table.Retired) > 0 || op.Table.KeepsValues() || op.Table.KeepsKeySpelling()) {
				keys[name] = append(keys[name], op.Key)
			}
		}
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var rows documents.Arena
	readBytes := 0
	for name := range keys {
		c := g.collections[name]
		err := c.FindKeys(ctx, keys[name], nil, func(key record.Key, document bson.Raw) {
			if readBytes <= g.roomBytes {
				readBytes += g.keep(&rows, c, key, document)
			}
			if readBytes > g.roomBytes {
				stop()
			}
		})
		if readBytes > g.roomBytes {
			return side.ErrNoRoom
		} else if err != nil {
			return err
		}
	}
	return nil
}

// keep notes a document that has been read, and returns the size that it counts for.
func (g *group) keep(rows *documents.Arena, c *collection, key record.Key, document bson.Raw) int {
	at, entry, open := place{c.Name(), string(key)}, rows.Decode(c.Collection, document, nil), !g.canGoBack(c.Name())
	if entry.Problem != "" && open {
		row, err := c.Codec.AppendOpenRow(nil, document)
		if entry = (side.Entry{Row: row}); err != nil {
			entry = side.Unreadable(err)
		}
	}
	g.stored[at] = entry
	if _, written := g.replaced[at]; !written {
		return len(entry.Row)
	}
	g.replaced[at] = mapping.Stored{Document: slices.Clone(document), Row: entry.Row, Open: open}
	return max(len(entry.Row), len(document)/documents.MostSparseness)
}

func (g *group) canGoBack(collection string) bool {
	_, migrating := slices.BinarySearch(g.migrating, collection)
	return migrating
}

// runAll gathers the writes of the transactions that have no error yet. It returns the refusal of one that is settling.
func (g *group) runAll(txns []side.Txn, outcomes []side.Outcome, settling bool) error {
	for i, txn := range txns {
		if outcomes[i].Err != nil {
			continue
		}
		rows, err := g.run(txn)
		switch passed := txn[:len(rows)]; {
		case err == nil:
			g.write(txn, rows)
			outcomes[i].Rows = rows
		case errors.Is(err, side.ErrNoRoom) || errors.Is(err, side.ErrUnavailable) || errors.Is(err, side.ErrBlocked) || !slices.ContainsFunc(passed, mayBeRefused):
			outcomes[i].Err = err
		case !settling:
			outcomes[i].Err = doubtful{err}
		default:
			g.write(passed, rows)
			return err
		}
	}
	return nil
}

// mayBeRefused reports whether a unique index or a check may refuse an op's write.
func mayBeRefused(op record.Op) bool {
	return op.Kind != record.Get && op.Kind != record.Delete && (op.Table.HasUniqueIndex() || len(op.Table.Checks) > 0)
}

// run returns a transaction's rows. If it is refused, they are those of the ops that passed, and the group is as it was.
func (g *group) run(txn side.Txn) ([]record.Row, error) {
	rows, written := make([]record.Row, len(txn)), map[place]side.Entry{}
	returned := g.returnedBytes
	for i, op := range txn {
		at := place{op.Table.Collection, string(op.Key)}
		old, ok := written[at]
		if !ok {
			old = g.stored[at]
		}
		if old.Problem != "" && op.Kind != record.Put && op.Kind != record.Delete {
			return rows[:i], fmt.Errorf("%w: the stored document is no row of table %q: %s", side.ErrInvalid, op.Table.Name, old.Problem)
		}
		err := g.collections[op.Table.Collection].Codec.CheckWrite(op)
		if err != nil {
			return rows[:i], fmt.Errorf("%w: %w", side.ErrInvalid, err)
		}
		if rows[i], err = g.trials.Apply(op, old.Row, g.canGoBack(op.Table.Collection)); err != nil {
			return rows[:i], err
		}
		if stored := g.replaced[at]; op.Row != nil && g.writes.Patches(g.collections[op.Table.Collection].Collection, stored) {
			returned += documents.ForeignBytes(stored) / documents.MostSparseness // They are only copied, and count as in a read.
		} else if op.Row != nil {
			returned += documents.ForeignBytes(stored)
		}
		if returned += len(rows[i]); returned > g.roomBytes {
			return rows[:i], side.ErrNoRoom
		}
		written[at] = side.Entry{Row: rows[i]}
	}
	g.returnedBytes = returned
	maps.Copy(g.stored, written)
	return rows, nil
}

// write adds the writes of some ops to the group's.
func (g *group) write(txn side.Txn, rows []record.Row) {
	for i, op := range txn {
		if c, at := g.collections[op.Table.Collection], (place{op.Table.Collection, string(op.Key)}); op.Kind == record.Delete {
			g.writes.Delete(c.Collection, op.Key)
			delete(g.replaced, at)
		} else if op.Kind != record.Get {
			if stored := g.replaced[at]; stored.Document != nil {
				g.replaced[at] = g.writes.PutOver(c.Collection, stored, op, rows[i])
			} else {
				g.writes.Put(c.Collection, op.Key, rows[i])
			}
			g.written = append(g.written, record.Op{Table: op.Table, Key: op.Key, Row: rows[i]})
		}
	}
}
