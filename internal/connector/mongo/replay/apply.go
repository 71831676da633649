package replay

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Apply commits the batch and its cursor in one transaction.
func (s *Receiver) Apply(ctx context.Context, batch side.Batch) error {
	if len(batch.Changes) == 0 && len(batch.With) == 0 && len(batch.Notes) == 0 {
		return s.moveCursor(ctx, batch)
	}
	batch.Changes = lastKeyFirst(batch.Changes)
	vacated := map[*record.Table]bool{}
	err := s.ApplyUnder(ctx, batch, func(c *store.Collection) bool {
		vacated[c.Table] = trading(c)
		return vacated[c.Table]
	})
	for err != nil {
		fault, ok := errors.AsType[*documents.Fault](err)
		if !ok || !fault.Collides {
			err = s.shaper.BlameResharding(ctx, err)
			break
		}
		if s.CollectionOf(fault.Table).LastDuplicate.Store(new(time.Now())); vacated[fault.Table] {
			break
		}
		// Vacating shows as a delete, so a table that keeps every version does it only for a collision of its own.
		for t := range vacated {
			vacated[t] = vacated[t] || !t.EveryVersion
		}
		vacated[fault.Table] = true
		err = s.ApplyUnder(ctx, batch, func(c *store.Collection) bool { return vacated[c.Table] })
	}
	return documents.AsRejection(err)
}

// keepsLogOrder reports whether a table's changes could collide in any other order, and cannot be merged to get round that.
func keepsLogOrder(t *record.Table) bool { return t.EveryVersion && t.HasUniqueIndex() }

// lastKeyFirst sorts so that writes share the server's pages. A key's own changes keep their order.
//
// An upsert of a new key looks for the next key that its transaction can see, and
// steps over every one that it cannot. Going down, that is the key just written.
// Going up a growing table, it is all that the other lanes have added meanwhile.
func lastKeyFirst(changes []side.Change) []side.Change {
	order := make([]int, len(changes))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(i, j int) int {
		a, b := &changes[i], &changes[j]
		if a.Table == b.Table && keepsLogOrder(a.Table) {
			return i - j
		}
		return cmp.Or(strings.Compare(a.Table.Name, b.Table.Name), documents.CompareKeys(b.Key, a.Key), i-j)
	})
	sorted := make([]side.Change, len(changes))
	for to, from := range order {
		sorted[to] = changes[from]
	}
	return sorted
}

// ApplyUnder vacates the tables that it is asked to, so that only the final values of their rows can collide.
func (s *Receiver) ApplyUnder(outside context.Context, batch side.Batch, vacate func(*store.Collection) bool) error {
	moves, lost, hopeful := batch.Moves(), losses{began: time.Now()}, true
	var noted []note
	lookout := &lookout{side: s, batch: batch}
	defer lookout.stop()
	err := s.Run(outside, store.Guarded{
		AtHome: slices.ContainsFunc(moves, func(m side.Move) bool { return s.Guards.Lane(m.Lane).AtHome() }),
		Scope:  store.Scope{Tables: s.gatedTables(batch.Changes)}, Refused: side.ErrCursorMoved,
		Admit: func(v *store.View) error { return cmp.Or(v.StandingBy(s.Config.Migration), shape.OutOfStep(v, batch)) },
		Work: func(ctx context.Context, v *store.View) error {
			if lookout.stop(); lookout.taken {
				return errUndone
			}
			if err := store.Held(s.Guards.Move(ctx, v.Stamp, moves)); err != nil {
				return err
			}
			changes, notes, err := s.keepNotes(ctx, v, batch, s.outsideWipes(v, batch.Changes))
			if noted = notes; err != nil {
				return err
			}
			plan := replayPlan{side: s, gates: v.Gates, markings: v.Markings, held: map[*store.Collection]map[string]documents.Holding{}, marked: marked{}}
			plan.writes.AnyOrder = !slices.ContainsFunc(batch.Changes, func(c side.Change) bool { return keepsLogOrder(c.Table) })
			plan.writes.Hopeful = hopeful
			if err := plan.send(ctx, changes, vacate); errors.Is(err, documents.ErrHopeFailed) {
				hopeful = false
				return store.ErrConflict // for another try
			} else if err != nil {
				if store.Transient(err) {
					s.afterLoss(outside, v, batch, &lost)
				}
				return err
			}
			if err := s.listDue(ctx, v, batch); err != nil {
				return err
			}
			if err = s.listMarks(ctx, v, batch.Lane, plan.marked); err == nil {
				lookout.start(outside)
			}
			return err
		},
	})
	if err == nil {
		s.notebook.remember(batch.Lane, noted)
	}
	return err
}

// outsideWipes leaves out the changes of the tables whose copy has yet to begin, and will have them.
// One that may be staged must stay empty until then, since its landing could take a row away again. An earlier release did not keep it listed.
func (s *Receiver) outsideWipes(v *store.View, changes []side.Change) []side.Change {
	wiping := map[string]bool{}
	for _, name := range v.Wiping {
		wiping[name] = true
	}
	for name := range s.Config.Placement.Staged {
		if v.Gates[name].Step == side.GateWiped {
			wiping[name] = true
		}
	}
	if len(wiping) == 0 {
		return changes
	}
	return slices.DeleteFunc(slices.Clone(changes), func(c side.Change) bool { return wiping[c.Table.Name] })
}

func isPartial(change side.Change) bool { return change.Kind == side.Put && change.Row.Partial() }

// gatedTables returns the tables in which a change depends on the gate.
func (s *Receiver) gatedTables(changes []side.Change) []*record.Table {
	var tables []*record.Table
	seen := map[*record.Table]bool{}
	for _, change := range changes {
		if !seen[change.Table] && (change.Kind == side.Delete || change.Table.Claimed || s.Config.Placement.Staged[change.Table.Name] > 0 || isPartial(change)) {
			seen[change.Table], tables = true, append(tables, change.Table)
		}
	}
	return tables
}

// replayPlan turns changes into writes.
type replayPlan struct {
	side     *Receiver
	gates    map[string]store.Gate
	markings map[string]store.Marking
	// held follows, through the batch, the keys that a partial row may find
	// empty or marked. It has no entry for a table that has no such keys.
	held   map[*store.Collection]map[string]documents.Holding
	writes documents.Bulk
	marked marked
}

func (p *replayPlan) send(ctx context.Context, changes []side.Change, vacate func(*store.Collection) bool) error {
	collections := map[*record.Table]*store.Collection{}
	for _, change := range changes {
		if collections[change.Table] == nil {
			collections[change.Table] = p.side.CollectionOf(change.Table)
		}
	}
	changes, err := withWholeRules(ctx, collections, changes)
	if err == nil {
		changes, err = p.vacate(ctx, collections, changes, vacate)
	}
	if err != nil {
		return err
	}
	unsure := map[*store.Collection][]record.Key{}
	for _, change := range changes {
		if !p.gates[change.Table.Name].Clean() && isPartial(change) {
			c := collections[change.Table]
			unsure[c] = append(unsure[c], change.Key)
		}
	}
	for c, keys := range unsure {
		if p.held[c], err = c.Holdings(ctx, keys); err != nil {
			return err
		}
	}
	for more := true; more; more = len(changes) > 0 {
		count, size := store.NextRun(collections, changes)
		p.writes.Grow(count, size)
		for _, change := range changes[:count] {
			p.add(collections[change.Table], change)
		}
		if err := p.writes.Send(ctx, p.side.Sharded()); err != nil {
			return err
		}
		p.writes, changes = documents.Bulk{AnyOrder: p.writes.AnyOrder, Hopeful: p.writes.Hopeful}, changes[count:]
	}
	return nil
}

func (p *replayPlan) add(c *store.Collection, change side.Change) {
	held, key := p.held[c], change.Key
	old, exists := held[string(key)]
	switch {
	case change.Kind == side.Delete && p.marks(c, key):
		p.mark(c, key, nil)
	case change.Kind == side.Delete:
		p.writes.Delete(c.Collection, key)
		delete(held, string(key))
	case !isPartial(change) && change.Existed && p.gates[c.Table.Name].Clean():
		p.writes.Replace(c.Collection, key, change.Row)
	case !isPartial(change):
		p.put(c, change)
	case held == nil || exists && !old.Marked:
		p.writes.Patch(c.Collection, key, change.Row)
	case old.Stub != nil:
		if merged := record.Merge(old.Stub, change.Row); merged.Partial() {
			p.mark(c, key, merged)
		} else {
			p.put(c, side.Change{Key: key, Row: merged})
		}
	case !exists && p.marks(c, key):
		p.mark(c, key, change.Row)
	}
}

// marks reports whether a load may yet bring the key.
func (p *replayPlan) marks(c *store.Collection, key record.Key) bool {
	_, foreign := key.Foreign()
	return !foreign && p.gates[c.Table.Name].Marking()
}

func (p *replayPlan) put(c *store.Collection, change side.Change) {
	switch {
	case change.Existed:
		p.writes.PutAgain(c.Collection, change.Key, change.Row)
	case change.Inserted && !change.Anew && !c.Table.Embeds(): // An embedded row's change may have brought its root early.
		p.writes.PutNew(c.Collection, change.Key, change.Row)
	default:
		p.writes.Put(c.Collection, change.Key, change.Row)
	}
	if held := p.held[c]; held != nil {
		held[string(change.Key)] = documents.Holding{}
	}
}

func (p *replayPlan) mark(c *store.Collection, key record.Key, partial record.Row) {
	p.writes.Mark(c.Collection, key, partial, p.markings[c.Table.Name].Round)
	// A stub stays listed until its gate closes.
	if kind := (markKind{c.Table, partial != nil}); !kind.stubs || p.held[c][string(key)].Stub == nil {
		p.marked[kind] = append(p.marked[kind], key)
	}
	if held := p.held[c]; held != nil {
		held[string(key)] = documents.Holding{Marked: true, Stub: partial}
	}
}
