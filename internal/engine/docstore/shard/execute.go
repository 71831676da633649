package shard

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/fields"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
	"github.com/tidemark/tidemark/internal/engine/loss"
)

// executor runs the application's transactions in a workspace.
type executor struct {
	*workspace
	place   Place
	control *control
	admit   func(txn []wire.Item) error
	losses  *loss.Record
	// metLoss says that a transaction was refused for a document that may have been lost.
	metLoss bool
	doubts  doubts
	// effects counts the ops that have written a key.
	effects uint64

	// inParts says that it runs parts, and intending that their effects go into intents.
	inParts, intending bool
	// reading says that it runs outside the log.
	reading bool
	// horizon, for a read, is at or after every command that had been answered when it began.
	horizon uint64

	// next is the first item that has not been run.
	next     int
	outcomes record.Pack
	// changes are the effects, in order: on the migration's collections, or on any if it is intending.
	changes []wire.Item
	// headings has one for each of them. heading has the command's stamp, and the transaction of the part that is running.
	headings []wire.Heading
	heading  wire.Heading
	// priors has, if it is intending, what was stored under each change's key.
	priors []prior
	// resultBytes may not pass roomBytes.
	resultBytes, roomBytes int
	before                 [][]byte // what each op of the current transaction found
	after                  [][]byte // and what it left
}

// prepare makes room for the outcomes, and gives each key its lock and its refusal.
func (e *executor) prepare(execute *pb.Execute, locks map[string]lock) {
	const framingBytes = 4
	size := 0
	for _, s := range e.slotOf {
		size += len(s.document) + framingBytes
	}
	e.roomBytes = int(min(cmp.Or(execute.GetRoomBytes(), wire.MaxItemsBytes), wire.MaxItemsBytes))
	e.outcomes = make(record.Pack, 0, max(min(size, e.roomBytes), 0))
	for i := 0; i < len(e.slots) && len(locks) > 0; i++ {
		e.slots[i].lock = locks[string(e.slots[i].storedKey)]
	}
	for _, item := range execute.GetDamaged() {
		if int(item) < len(e.slotOf) {
			s := e.slotOf[item]
			s.refused, s.refusedDelete = true, s.refusedDelete || e.items[item].Kind == wire.Delete
		}
	}
}

// seeCommitted has a read see the effects of the intents that had committed before its view was taken.
func (e *executor) seeCommitted() {
	for i := range e.slots {
		if s := &e.slots[i]; s.lock.written && s.lock.visible {
			s.document, s.lock = s.lock.document, lock{}
		}
	}
}

// endOfTxn returns the item after the transaction that starts at one.
func (e *executor) endOfTxn(from int) int {
	for from++; from < len(e.items) && e.items[from].Joined; {
		from++
	}
	return from
}

func (e *executor) runAll() (err error) {
	for e.next < len(e.items) && err == nil {
		_, err = e.runNext()
	}
	return err
}

// runNext gives the next transaction its outcome, and reports whether it ran.
func (e *executor) runNext() (ran bool, err error) {
	from, to := e.next, e.endOfTxn(e.next)
	ops, slots := e.items[from:to], e.slotOf[from:to]
	e.next = to
	if err = e.try(ops, slots); err == nil {
		e.keep(ops, slots)
		return true, nil
	}
	for i, document := range slices.Backward(e.before) {
		slots[i].document = document
	}
	refusal, err := proto.Marshal(wire.RefusalOf(err))
	e.outcomes = e.outcomes.Append(refusal)
	return false, err
}

// blocked reports whether an intent keeps an op of a transaction of so many from its key.
func (e *executor) blocked(op wire.Item, l lock, ops int) bool {
	switch {
	case l.intent == nil:
		return false
	case e.horizon > 0 && ops == 1 && l.Index > e.horizon:
		// The read had begun when the key was locked, and the key has not changed since.
		return false
	}
	return l.written || writes(op) || e.intending
}

// meetsDamage goes by the leader's word, and in a lone replica by its own state too. But a command
// meets a gap only as its leader names it, since one that is applied again may be older than the gap.
func (e *executor) meetsDamage(op wire.Item, s *slot) bool {
	named := s.refused && readsDocument(op) || s.refusedDelete && op.Kind == wire.Delete
	return !s.written && (named || e.place.Peers == 0 && (s.refuses(op) || e.reading && s.mayBeLost()))
}

// try runs one transaction. Every error is a refusal.
func (e *executor) try(ops []wire.Item, slots []*slot) error {
	e.before, e.after = e.before[:0], e.after[:0]
	if err := e.admit(ops); err != nil {
		return err
	}
	for i, op := range ops {
		if e.blocked(op, slots[i].lock, len(ops)) {
			return side.ErrBlocked
		}
	}
	size := 0
	for i, op := range ops {
		s := slots[i]
		if s.declared != nil {
			if err := e.place.checkKey(s.declared, op.Key); err != nil {
				return err
			}
		}
		if s.document == nil && op.Kind != wire.Put && e.losses.Missing(s.storedKey[1:]) {
			e.metLoss = true
			return loss.ErrUnreadable
		}
		if e.meetsDamage(op, s) {
			return loss.ErrDamagedRow
		}
		e.noteDoubt(op, s, len(ops))
		document, err := performRuled(op, s.document, !e.control.covers(s.declared))
		if err != nil && s.tentative {
			return wire.ErrEntangled
		} else if err != nil {
			return err
		}
		e.before, e.after, s.document = append(e.before, s.document), append(e.after, document), document
		if size += len(document); size > wire.MaxItemsBytes {
			return fmt.Errorf("%w: its documents pass %d bytes", side.ErrTooLarge, wire.MaxItemsBytes)
		} else if e.resultBytes+size > e.roomBytes {
			return side.ErrNoRoom
		}
	}
	e.resultBytes += size
	return nil
}

// keep records the transaction that try has just run.
func (e *executor) keep(ops []wire.Item, slots []*slot) {
	e.outcomes = e.outcomes.Append(nil)
	heading := e.heading
	if !e.inParts && len(ops) > 1 {
		heading.Txn = wire.LocalTxn(e.place.Shard, heading.Stamp, e.next)
	}
	for i, op := range ops {
		document := e.after[i]
		if op.Kind == wire.Put || op.Kind == wire.Insert {
			e.outcomes = e.outcomes.Append([]byte{}) // the caller has it
		} else {
			e.outcomes = e.outcomes.Append(document)
		}
		if !writes(op) || document == nil && e.before[i] == nil {
			continue
		}
		e.effects++
		if slots[i].written, slots[i].tentative = true, e.inParts; e.intending || e.control.covers(slots[i].declared) {
			change := wire.Item{Kind: wire.Put, Collection: op.Collection, Key: op.Key, Body: document}
			if document == nil {
				change.Kind = wire.Delete
			}
			e.headings = append(e.headings[:len(e.changes)], heading)
			if e.changes = append(e.changes, change); e.intending {
				e.priors = append(e.priors[:len(e.changes)-1], slots[i].prior)
			}
		}
	}
}

// performRuled is perform for an op that may have rules. The values that it gives are trusted once no migration has its collection.
func performRuled(op wire.Item, old []byte, trusted bool) (document []byte, err error) {
	if !op.Ruled {
		return perform(op, old)
	}
	var rules record.Pack
	if op.Body, rules, err = record.Pack(op.Body).Next(); err != nil {
		return nil, fmt.Errorf("%w: %w", side.ErrInvalid, err)
	}
	if document, err = perform(op, old); err != nil || document == nil {
		return document, err
	}
	if document, err = fields.Rules(rules).Amend(old, document, trusted); err != nil {
		return nil, err
	}
	return document, checkDocument(document)
}

// perform returns the document as it stands after an op.
func perform(op wire.Item, old []byte) (document []byte, err error) {
	switch {
	case op.Kind == wire.Get:
		return old, nil
	case op.Kind == wire.Delete:
		return nil, nil
	case op.Kind == wire.Insert && old != nil:
		return nil, record.ErrExists
	case op.Kind == wire.Put, op.Kind == wire.Insert, op.Kind == wire.Replace:
		document = op.Body
	case op.Kind != wire.Upsert && old == nil:
		return nil, record.ErrNotFound
	case op.Kind == wire.Increment:
		document, err = fields.Increment(old, op.Body)
	default:
		document, err = fields.Set(old, op.Body)
	}
	if err == nil && op.Capped && len(document) > len(old) {
		err = record.CheckGrowth(document) // The store knows no rows, so it goes by the document.
	}
	if err != nil {
		return nil, err
	}
	return document, checkDocument(document)
}

// runExecutor has run go through a command's transactions, and stores what they leave.
func (u *update) runExecutor(execute *pb.Execute, admit func([]wire.Item) error, run func(*executor) error) error {
	w, err := u.workspaceFor(execute.Items)
	if err != nil {
		return err
	}
	e := executor{workspace: w, place: u.shard.place, control: u.control, admit: admit, losses: u.shard.losses, heading: wire.Heading{Stamp: u.progress.Clock}}
	e.prepare(execute, u.shard.pending.locks)
	if err := run(&e); err != nil {
		return err
	}
	if e.metLoss && e.losses.Replaying() {
		return errors.New("it may have been acknowledged, and needs a document that a damaged file held")
	}
	u.store(w)
	u.intending = e.intending
	u.result.Outcomes, u.result.Claim = e.outcomes, u.shard.noteOutcomes(u.progress.Applied, &e)
	return u.logChanges(e.changes, e.headings)
}

// Read runs an Execute command whose transactions only read. The horizon is
// an index at or after every command that had been answered when the read began.
func (s *Shard) Read(command *pb.Command, horizon uint64) (*pb.Result, error) {
	// No lock may come or go between the look at them and the view.
	s.pending.mu.RLock()
	unlock := sync.OnceFunc(s.pending.mu.RUnlock)
	defer unlock()
	locks := s.pending.among(command.GetExecute().GetItems())
	return read(s, func(v view) (*pb.Result, error) {
		unlock()
		if err := v.control.checkRevision(command); err != nil {
			return nil, err
		}
		w, err := newWorkspace(v, v.control, command.GetExecute().GetItems())
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(w.items, writes) {
			return nil, fmt.Errorf("%w: a read may not write", side.ErrInvalid)
		}
		admit := v.control.admission(command.Migration, command.GetExecute().GetKnownAttempt())
		e := executor{workspace: w, place: s.place, control: v.control, admit: admit, losses: s.losses, reading: true, horizon: horizon}
		e.prepare(command.GetExecute(), locks)
		e.seeCommitted()
		err = e.runAll()
		return &pb.Result{Index: v.progress.Applied, Outcomes: e.outcomes, Claim: e.readClaim(v.progress.Applied)}, err
	})
}
