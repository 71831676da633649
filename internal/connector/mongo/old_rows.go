package mongo

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Old rows may break a check that is not valid. A restore must bring them back, and under a domain's check they take
// updates of their other columns. A validator cannot tell them from new ones, so it lists them as they are.

const (
	// oldRowsTime is how long one call searches for them.
	oldRowsTime = 2 * time.Second
	// mostOldRows keeps a validator under a megabyte.
	mostOldRows = 50_000
	// recheckGap is how long a row that has been mended may stay spared. Each change of a validator disturbs the application.
	recheckGap = 5 * time.Second
)

// oldRows has those that break each check, by its label.
type oldRows map[string]spared

// spared has the rows' fingerprints or, if they are too many, an _id that none is past.
type spared struct {
	prints []int64
	upTo   bson.RawValue
}

// labelOf tells apart the checks that one domain gives to several columns.
func labelOf(check record.Check) string {
	return fmt.Sprint("column ", check.Holds.FirstColumn().Column, " ", check.Name)
}

// sparing narrows a check's refusal to the other rows.
func (o oldRows) sparing(refusal bson.D, codec *mapping.Codec, check record.Check) bson.D {
	rows, some := o[labelOf(check)]
	if !check.NotValid || !some {
		return refusal
	}
	listed := doc("$in", bson.A{codec.Fingerprint(check), doc("$literal", rows.prints)})
	if !rows.upTo.IsZero() {
		listed = doc("$lte", bson.A{"$_id", rows.upTo})
	}
	return doc("$and", bson.A{refusal, doc("$expr", doc("$cond", bson.A{listed, false, labelOf(check)}))})
}

// sparedBy reads back what sparing has put in a validator.
func sparedBy(validator bson.Raw) oldRows {
	found := oldRows{}
	list, _ := validator.Lookup("$or", "0", "$nor").ArrayOK()
	refusals, _ := list.Values() // There are none if it is absent.
	for _, refusal := range refusals {
		filter, _ := refusal.DocumentOK()
		choice, _ := filter.Lookup("$and", "1", "$expr", "$cond").ArrayOK()
		label, _ := bson.Raw(choice).Lookup("2").StringValueOK()
		rows := spared{upTo: bson.Raw(choice).Lookup("0", "$lte", "1")}
		if !rows.upTo.IsZero() || bson.Raw(choice).Lookup("0", "$in", "1", "$literal").Unmarshal(&rows.prints) == nil {
			found[label] = rows
		}
	}
	return found
}

// oldRowSearch is one pass over a collection. Each copy needs its own, and so does a side that has become
// live, since replay may have brought an old row after the standby's.
type oldRowSearch struct {
	generation int64
	standby    bool
	walk       walk
	// ids has the rows that found lists, as of checked. result is set once the walk has ended.
	ids     bson.A
	checked time.Time
	found   oldRows
	count   int
	result  atomic.Pointer[oldRows]
}

// knownOldRows returns those of the latest search, or the earlier ones until it has ended.
func (c *collection) knownOldRows(earlier oldRows) oldRows {
	if search := c.oldRows.Load(); search != nil && search.result.Load() != nil {
		return *search.result.Load()
	}
	return earlier
}

// SpareOldRows implements side.Indexer.
func (s *Side) SpareOldRows(ctx context.Context, t *record.Table) error {
	return s.spareOldRows(ctx, t, recheckGap)
}

// spareOldRows looks again at the rows that it has found, unless it has within a gap.
func (s *Side) spareOldRows(ctx context.Context, t *record.Table, gap time.Duration) error {
	c := s.collectionOf(t)
	checks := slices.DeleteFunc(slices.Clone(t.Checks), func(check record.Check) bool { return !check.NotValid })
	if len(checks) == 0 {
		return nil
	}
	v, err := s.currentView(ctx, scope{tables: []*record.Table{t}})
	if err != nil {
		return err
	}
	pass := func() error {
		return c.searchOldRows(ctx, checks, v.gates[t.Name].Generation, v.Step == side.Standby, gap)
	}
	return s.admitLateRules(ctx, c, pass, func(late lateRules) lateRules { late.spared = c.knownOldRows(late.spared); return late })
}

// requireOldRows lets a cutover go ahead of a long search, unless old rows would take no update meanwhile.
func (s *Side) requireOldRows(ctx context.Context, t *record.Table) error {
	err := s.spareOldRows(ctx, t, 0)
	if search := s.collectionOf(t).oldRows.Load(); search != nil && search.standby && !t.UpdatesOldRows() {
		return ignoringErr(err, side.ErrSearching)
	}
	return err
}

func (c *collection) searchOldRows(ctx context.Context, checks []record.Check, generation int64, standby bool, gap time.Duration) error {
	began, visited := time.Now(), false
	c.searching.Lock()
	defer c.searching.Unlock()
	search := c.oldRows.Load()
	if search == nil || search.generation != generation || search.standby != standby {
		search = &oldRowSearch{generation: generation, standby: standby, found: oldRows{}}
		c.oldRows.Store(search)
	} else if search.result.Load() != nil {
		return search.recheck(ctx, c, checks, gap)
	}
	err := search.walk.resume(ctx, c, proofreadRows, func(ids bson.A) error {
		if visited && time.Since(began) > oldRowsTime {
			return fmt.Errorf("table %q: %w", c.Table.Name, side.ErrSearching)
		}
		visited = true
		return search.among(ctx, c, checks, ids)
	})
	if err == nil {
		search.checked = time.Now()
		search.result.Store(&search.found)
	}
	return err
}

// recheck takes out of the result the rows that have been mended, which must not go back to their old values.
func (search *oldRowSearch) recheck(ctx context.Context, c *collection, checks []record.Check, gap time.Duration) error {
	if time.Since(search.checked) < gap {
		return nil
	}
	still := map[int64]bool{}
	for ids := range slices.Chunk(search.ids, proofreadRows) {
		for _, check := range checks {
			rows, err := c.findOldRows(ctx, check, ids)
			if err != nil {
				return err
			}
			for _, row := range rows {
				still[row.Print] = true
			}
		}
	}
	left := oldRows{}
	for label, rows := range *search.result.Load() {
		if rows.prints = slices.DeleteFunc(slices.Clone(rows.prints), func(p int64) bool { return !still[p] }); len(rows.prints) > 0 || !rows.upTo.IsZero() {
			left[label] = rows
		}
	}
	search.checked = time.Now()
	search.result.Store(&left)
	return nil
}

type oldRow struct {
	ID    bson.RawValue `bson:"_id"`
	Print int64
}

func (c *collection) findOldRows(ctx context.Context, check record.Check, ids bson.A) ([]oldRow, error) {
	breaking := doc("$and", bson.A{doc("_id", doc("$in", ids)), c.Codec.Breach(check)})
	cursor, err := c.Find(ctx, breaking, options.Find().SetSort(idOnly).SetProjection(doc("print", c.Codec.Fingerprint(check))))
	return all[oldRow](ctx, cursor, err)
}

func (search *oldRowSearch) among(ctx context.Context, c *collection, checks []record.Check, ids bson.A) (err error) {
	found := make([][]oldRow, len(checks))
	for i, check := range checks {
		if found[i], err = c.findOldRows(ctx, check, ids); err != nil {
			return err
		}
	}
	for i, check := range checks {
		label := labelOf(check)
		for _, row := range found[i] {
			switch rows := search.found[label]; {
			case rows.upTo.IsZero() && search.count < mostOldRows:
				search.found[label], search.count = spared{prints: append(rows.prints, row.Print)}, search.count+1
				search.ids = append(search.ids, row.ID)
			case row.ID.IsNumber():
				search.found[label], search.count = spared{upTo: row.ID}, search.count-len(rows.prints)
			default: // Such a key may be private, and new ones are not likely to come after it.
				search.found[label], search.count = spared{upTo: bson.RawValue{Type: bson.TypeMaxKey}}, search.count-len(rows.prints)
			}
		}
	}
	return nil
}
