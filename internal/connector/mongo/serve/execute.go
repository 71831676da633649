package serve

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
	"github.com/tidemark/tidemark/internal/connector/mongo/claims"
	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/connector/mongo/fence"
	"github.com/tidemark/tidemark/internal/connector/mongo/keylock"
	"github.com/tidemark/tidemark/internal/connector/mongo/session"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Execute runs each shard's transactions at once, and then those that span shards.
func (s *Server) Execute(ctx context.Context, knownAttempt uint64, txns []side.Txn) []side.Outcome {
	return s.underRights(ctx, txns, func(rights access.Rights) []side.Outcome { return s.executeBatch(ctx, knownAttempt, rights, txns) })
}

func allUnavailable(txns []side.Txn, cause error) []side.Outcome {
	return slices.Repeat([]side.Outcome{{Err: fmt.Errorf("%w: %w", side.ErrUnavailable, cause)}}, len(txns))
}

func (s *Server) executeBatch(ctx context.Context, knownAttempt uint64, rights access.Rights, txns []side.Txn) []side.Outcome {
	block, err := s.lastingBlock(ctx, txns)
	if err != nil {
		return allUnavailable(txns, err)
	}
	outcomes := make([]side.Outcome, len(txns))
	note, room := sync.OnceValues(func() (uint64, error) { return s.Note(ctx) }), side.RoomFor(ctx).Left()
	for _, shares := range s.divide(txns) {
		fanout.All(len(shares), fanout.NoLimit, func(n int) error {
			p := shares[n]
			c := &caller{knownAttempt: knownAttempt, rights: rights, block: block, note: note, shard: p.shard, room: side.NewRoom(room * len(p.txns) / len(txns))}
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
func (s *Server) executeShare(ctx context.Context, c *caller, txns []side.Txn) []side.Outcome {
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
func (s *Server) groupLength(txns []side.Txn) (n int) {
	deleted := map[place]bool{}
	renews := func(op record.Op) bool {
		return op.Kind != record.Get && op.Kind != record.Delete && deleted[placeOf(op.Table, op.Key)]
	}
	for ops, size := 0, 0; n < len(txns) && ops < store.GroupOps && size < documents.CommandBytes; n++ {
		if len(deleted) > 0 && slices.ContainsFunc(txns[n], renews) {
			break
		}
		for _, op := range txns[n] {
			if ops, size = ops+1, size+len(op.Row); op.Kind == record.Delete && s.Sharded() && changelog.MindsDeletes(op.Table) {
				deleted[placeOf(op.Table, op.Key)] = true
			}
		}
	}
	return n
}

// caller is what holds for all the groups of one share of a call.
type caller struct {
	knownAttempt uint64
	rights       access.Rights
	block        blockSighting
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

func (s *Server) executeGroup(ctx context.Context, c *caller, txns []side.Txn, outcomes []side.Outcome) {
	commit, err := s.commitGroup(ctx, c, txns, outcomes)
	if errors.Is(err, keylock.ErrMissing) {
		if err = s.Locks.Create(ctx); err == nil {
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
	case len(txns) > 1 && (faulty || c.patience.halves(err)): // find the one to blame
		half := len(txns) / 2
		s.executeGroup(ctx, c, txns[:half], outcomes[:half])
		s.executeGroup(ctx, c, txns[half:], outcomes[half:])
		return
	case (faulty || c.settling && side.Refused(err)) && !c.confirming:
		// A transaction that is aborted may have met a write that a failover undoes. If it meets one after a majority has caught up, too, that one has stayed.
		if _, err = s.Note(ctx); err == nil {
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
		} else if errors.Is(outcomes[i].Err, errCrowded) {
			s.executeGroup(ctx, c, txns[i:], outcomes[i:])
			return
		} else if _, again := errors.AsType[doubtful](outcomes[i].Err); again {
			settling := *c
			settling.settling = true
			s.executeGroup(ctx, &settling, txns[i:i+1], outcomes[i:i+1])
		}
	}
}

func (s *Server) tryGroup(ctx context.Context, c *caller, txns []side.Txn, outcomes []side.Outcome) (uint64, error) {
	// Gateways keep asking a closed side all through a switch. One plain read answers them, since a refusal is always safe.
	if s.refusing.Load() {
		if v, err := s.ReadView(ctx); err != nil {
			return 0, err
		} else if err := s.admitAny(v, txns, c.knownAttempt); v.Migration == s.Config.Migration && err != nil {
			return 0, err
		}
	}
	var resharded map[string][]string
	if s.Sharded() {
		resharded = s.reshardedKeys(ctx, txns)
		// A router takes its snapshot at the latest time that it has heard of.
		if _, err := c.note(); err != nil {
			return 0, err
		}
	}
	var st *store.State
	g, unlessHeld := new(Group), s.watchConflicts(ctx, &c.patience)
	defer func() { _ = c.room.Take(g.returnedBytes) }() // The group has kept within it.
	return s.WithTicket(ctx, store.Ticketed{
		Purpose: store.ForApplication, Scope: store.Scope{Lists: true}, Shard: &c.shard,
		Admit: func(v *store.View) error {
			if st = &v.State; s.Config.Migration != "" && v.Migration != s.Config.Migration {
				return side.ErrNotPrepared
			} else if s.Outdated(st) {
				return store.ErrOldPlan
			} else if st.Block.Hushed() {
				return errHushed
			}
			return s.admitAny(v, txns, c.knownAttempt)
		},
		Work: func(ctx context.Context) error {
			writes := false
			for i, txn := range txns {
				outcomes[i] = side.Outcome{Err: s.judge(ctx, c, st, txn)}
				writes = writes || outcomes[i].Err == nil && txn.Writes()
			}
			txns, err := s.withKeys(ctx, txns, outcomes)
			if err != nil {
				return err
			}
			g = s.NewGroup(st, c.room.Left())
			g.writes.Singly, g.writes.Resharded = c.singly, resharded
			execute := func() error { return unlessHeld(g.Execute(ctx, txns, outcomes, c.settling)) }
			if !writes || fence.WantsBlock(st) { // MongoDB has one block, and that is Tidemark's.
				return execute()
			}
			return s.unlessBlocked(ctx, st, execute)
		},
	})
}

// judge refuses a transaction that the fence, the application's rights or someone's write block does not let through.
func (s *Server) judge(ctx context.Context, c *caller, st *store.State, txn side.Txn) error {
	err := Serves(st, txn, c.knownAttempt)
	if err == nil && !side.HasOwnRights(ctx) {
		err = s.Permit(c.rights, txn)
	}
	if err == nil && txn.Writes() && c.block.stops(st) {
		return fmt.Errorf("%w: %w", side.ErrUnavailable, errOthersBlock)
	}
	return err
}

func (s *Server) codecOf(t *record.Table) *mapping.Codec { return s.CollectionOf(t).Codec }

// admitAny refuses a group if the fence lets none of it through. The group then takes no ticket, for which a barrier would have to wait.
func (s *Server) admitAny(v *store.View, txns []side.Txn, knownAttempt uint64) (refusal error) {
	for _, txn := range txns {
		if refusal = Serves(&v.State, txn, knownAttempt); refusal == nil {
			break
		}
	}
	s.refusing.Store(refusal != nil)
	return refusal
}

// Serves refuses a transaction that the fence does not let through.
func Serves(st *store.State, txn side.Txn, knownAttempt uint64) error {
	if st.HasReleased() || st.Fence().Serves(txn.Writes(), knownAttempt) {
		return nil
	}
	for _, op := range txn {
		if _, fenced := slices.BinarySearch(st.Collections, op.Table.Collection); fenced {
			return &side.FencedError{Fence: st.Fence()}
		}
	}
	return nil
}

// place is that of a row. One that is embedded also has its table's name.
type place struct{ collection, embedded, key string }

func placeOf(t *record.Table, key record.Key) place {
	if t.Member.IsChild() {
		return place{t.Collection, t.Name, string(key)}
	}
	return place{collection: t.Collection, key: string(key)}
}

// Group runs transactions in memory, against rows read from one snapshot.
type Group struct {
	side         *Server
	collectionOf func(*record.Table) *store.Collection
	stored       map[place]side.Entry
	families
	// unsought has the parents that transactions were found to need, and that have not been looked for.
	unsought []memberRow
	// replaced has an entry for each key that is to be written, with its document if it has one.
	replaced map[place]mapping.Stored
	writes   documents.Bulk
	// written has the whole row of each write but a delete.
	written []record.Op
	// migrating lists the collections that can yet go back, in order. In the others, generated columns are the application's to write.
	migrating []string
	trials    side.Trials
	book      claims.Book
	// versions counts the writes. A rehearsal has none.
	versions *side.Versions
	// What it reads, and what it returns, may each take roomBytes.
	roomBytes, readBytes, returnedBytes int
}

// NewGroup starts a group of transactions that will commit together.
func (s *Server) NewGroup(st *store.State, roomBytes int) *Group {
	return &Group{
		side: s, migrating: st.Closed(), roomBytes: roomBytes, collectionOf: s.collectionCache(), stored: map[place]side.Entry{}, replaced: map[place]mapping.Stored{},
		families: families{sought: map[memberRow]bool{}, under: map[memberRow]map[memberRow]bool{}},
	}
}

// Execute runs the transactions that have no error yet, within the context's transaction.
func (g *Group) Execute(ctx context.Context, txns []side.Txn, outcomes []side.Outcome, settling bool) error {
	var admitted []side.Txn
	for i, txn := range txns {
		if outcomes[i].Err == nil {
			admitted = append(admitted, txn)
		}
	}
	locks := g.side.Locks.NoneTaken()
	// A group that must win its turn locks before it reads. A try that fails then costs little, and a large group is not always beaten by smaller ones.
	if !side.MayDefer(ctx) {
		if err := locks.Take(ctx, admitted, nil, g.side.codecOf); err != nil {
			return err
		}
	}
	if err := g.read(ctx, txns, outcomes); err != nil {
		return err
	}
	relinks, err := g.readFamilies(ctx, admitted)
	if err == nil {
		err = g.rehearse(ctx, admitted, relinks)
	}
	if err != nil {
		return err
	}
	locked := append(slices.Clip(admitted), g.rootsOf(admitted))
	refusal := g.runAll(txns, outcomes, settling)
	if err := g.book.Write(&g.writes); err != nil {
		return err
	}
	if err := locks.Take(ctx, locked, g.written, g.side.codecOf); err != nil {
		return err
	}
	// Either error undoes the writes.
	return cmp.Or(g.writes.Send(ctx, g.side.Sharded()), refusal)
}

func (g *Group) read(ctx context.Context, txns []side.Txn, outcomes []side.Outcome) error {
	keys := map[*record.Table][]record.Key{}
	for i, txn := range txns {
		for _, op := range txn {
			if op.Table.Collection == "" {
				outcomes[i].Err = fmt.Errorf("%w: table %q has no collection", side.ErrInvalid, op.Table.Name)
			}
			if outcomes[i].Err != nil {
				break
			}
			if op.Table.Member != nil {
				continue
			}
			if op.Row != nil {
				g.replaced[placeOf(op.Table, op.Key)] = mapping.Stored{}
			}
			if g.needsStored(op) {
				keys[op.Table] = append(keys[op.Table], op.Key)
			}
		}
	}
	for t := range keys {
		c := g.collectionOf(t)
		find := func(ctx context.Context, visit documents.Visitor) error { return c.FindKeys(ctx, keys[t], nil, visit) }
		if err := g.load(ctx, c, find, func(at place, entry side.Entry) { g.stored[at] = entry }); err != nil {
			return err
		}
	}
	return nil
}

// needsStored reports whether an op's outcome depends on the document that its key holds.
func (g *Group) needsStored(op record.Op) bool {
	t := op.Table
	if op.Kind == record.Put && g.canGoBack(t.Collection) {
		return t.HasClaims() || len(t.Retired)+len(t.Ignored) > 0 || t.KeepsValues() || t.KeepsKeySpelling()
	}
	return op.Kind != record.Delete || t.HasClaims()
}

// load gives keep the row of each document that find visits.
func (g *Group) load(ctx context.Context, c *store.Collection, find func(context.Context, documents.Visitor) error, keep func(place, side.Entry)) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var rows documents.Arena
	err := find(ctx, func(key record.Key, document bson.Raw) {
		if at := placeOf(c.Table, key); g.readBytes <= g.roomBytes {
			keep(at, g.decode(&rows, c, at, document))
		}
		if g.readBytes > g.roomBytes {
			stop()
		}
	})
	if g.readBytes > g.roomBytes {
		return side.ErrNoRoom
	}
	return err
}

// decode returns the row of a document that has been read, and counts its size. It keeps the document too, if that may be written.
func (g *Group) decode(rows *documents.Arena, c *store.Collection, at place, document bson.Raw) side.Entry {
	entry, open := rows.Decode(c.Collection, document, nil), !g.canGoBack(c.Name())
	if entry.Problem != "" && open {
		row, err := c.Codec.AppendOpenRow(nil, document)
		if entry = (side.Entry{Row: row}); err != nil {
			entry = side.Unreadable(err)
		}
	}
	if _, written := g.replaced[at]; !written && !c.Table.Embeds() {
		g.readBytes += len(entry.Row)
		return entry
	}
	g.replaced[at] = mapping.Stored{Document: slices.Clone(document), Row: entry.Row, Open: open}
	g.readBytes += max(len(entry.Row), len(document)/documents.MostSparseness)
	return entry
}

func (g *Group) canGoBack(collection string) bool {
	_, migrating := slices.BinarySearch(g.migrating, collection)
	return migrating
}

// runAll gathers the writes of the transactions that have no error yet, up to the first that is crowded out. It returns the refusal of one that is settling.
func (g *Group) runAll(txns []side.Txn, outcomes []side.Outcome, settling bool) error {
	g.versions = side.NewVersions(g.side.Layout().MostVersions)
	for i, txn := range txns {
		if outcomes[i].Err != nil {
			continue
		}
		d, err := g.run(txn)
		switch passed := txn[:len(d.rows)]; {
		case err == nil:
			g.write(d.documents)
			outcomes[i].Rows = d.rows
		case errors.Is(err, errCrowded):
			outcomes[i].Err = err
			return nil
		case errors.Is(err, side.ErrNoRoom) || errors.Is(err, side.ErrUnavailable) || errors.Is(err, side.ErrBlocked) || !slices.ContainsFunc(passed, mayBeRefused):
			outcomes[i].Err = err
		case !settling:
			outcomes[i].Err = doubtful{err}
		default:
			g.write(d.documents)
			return err
		}
	}
	return nil
}

// mayBeRefused reports whether a unique index or a check may refuse an op's write.
func mayBeRefused(op record.Op) bool {
	return op.Kind != record.Get && op.Kind != record.Delete && (op.Table.HasIndexedRule() || len(op.Table.Checks) > 0)
}

// run returns what a transaction reads and writes. If it is refused, that is of the ops that passed, and the group is as it was.
func (g *Group) run(txn side.Txn) (_ *draft, err error) {
	d := &draft{Group: g, changed: map[place]side.Entry{}, listed: map[place]int{}, rows: make([]record.Row, 0, len(txn))}
	moves := claims.Moves{}
	for i := 0; i < len(txn) && err == nil; i++ {
		err = d.run(txn[i], moves)
	}
	if err = cmp.Or(err, d.settleDeferred(), d.writeTouched()); err == nil {
		err = d.countVersions()
	}
	if err == nil {
		g.returnedBytes += d.heldBytes
		maps.Copy(g.stored, d.changed)
		g.book.Commit(moves)
	}
	return d, err
}

func (d *draft) run(op record.Op, moves claims.Moves) error {
	at, member := placeOf(op.Table, op.Key), op.Table.Member
	if err := d.readable(op.Table, at); err != nil && (op.Kind != record.Put && op.Kind != record.Delete || member != nil) {
		return err
	}
	if err := d.collectionOf(op.Table).Codec.CheckWrite(op); err != nil {
		return fmt.Errorf("%w: %w", side.ErrInvalid, err)
	}
	old := d.entry(at).Row
	row, err := d.trials.Apply(op, old, d.canGoBack(op.Table.Collection))
	if err != nil {
		return err
	}
	switch err = d.hold(len(row)); {
	case err != nil || op.Kind == record.Get:
	case member.IsChild():
		err = d.writeMember(memberRow{member, at.key}, row)
	case member != nil:
		root := memberRow{member, at.key}
		if err = d.book.Move(moves, d.collectionOf(member.Whole).Rules(), op.Key, old, row); err == nil {
			err = d.writeMember(root, row)
			d.unlisted.name(root, op.Row)
		}
	default:
		if err = d.book.Move(moves, d.collectionOf(op.Table).Rules(), op.Key, old, row); err == nil {
			d.changed[at] = side.Entry{Row: row}
			err = d.add(documentWrite{record.Op{Table: op.Table, Key: op.Key, Row: row}, op.Row})
		}
	}
	if err == nil {
		d.rows = append(d.rows, row)
	}
	return err
}

// documentWrite has a document's whole row, or none for its deletion. given is Unchanged in the columns that were not named.
type documentWrite struct {
	record.Op
	given record.Row
}

// add counts the fields that a write keeps beside its row, and lists it.
func (d *draft) add(w documentWrite) error {
	if stored := d.replaced[placeOf(w.Table, w.Key)]; w.Row != nil {
		kept := documents.ForeignBytes(stored)
		if d.writes.Patches(d.collectionOf(w.Table).Collection, stored) { // They are only copied, and count as in a read.
			kept /= documents.MostSparseness
		}
		if err := d.hold(kept); err != nil {
			return err
		}
	}
	d.list(w)
	return nil
}

// write adds some documents to the group's writes.
func (g *Group) write(documents []documentWrite) {
	for _, op := range documents {
		if c, at := g.collectionOf(op.Table), placeOf(op.Table, op.Key); op.Row == nil {
			g.writes.Delete(c.Collection, op.Key)
			delete(g.replaced, at)
		} else {
			if stored := g.replaced[at]; stored.Document != nil {
				g.replaced[at] = g.writes.PutOver(c.Collection, stored, record.Op{Table: op.Table, Key: op.Key, Row: op.given}, op.Row)
			} else {
				g.writes.Put(c.Collection, op.Key, op.Row)
			}
			g.written = append(g.written, op.Op)
		}
	}
}
