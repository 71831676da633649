package mongo

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// PostgreSQL holds an old row to a domain's check only when its column is set. A validator cannot tell what an
// update has set, so it lists those rows, and spares each for as long as it has its old value.

const (
	// oldRowsTime is how long one call searches for them.
	oldRowsTime = 2 * time.Second
	// mostOldRows keeps a validator under a megabyte.
	mostOldRows = 50_000
)

// oldRows has the sorted fingerprints of the rows that break each check, by its label.
type oldRows map[string][]int64

// labelOf tells apart the checks that one domain gives to several columns.
func labelOf(check record.Check) string {
	return fmt.Sprint("column ", check.Holds.FirstColumn().Column, " ", check.Name)
}

func (o oldRows) with(more oldRows) oldRows {
	both := oldRows{}
	maps.Copy(both, o)
	for label, prints := range more {
		both[label] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(o[label], prints))))
	}
	return both
}

// sparing narrows a check's refusal to the other rows.
func (o oldRows) sparing(refusal bson.D, codec *mapping.Codec, check record.Check) bson.D {
	if !check.WhenSet || len(o[labelOf(check)]) == 0 {
		return refusal
	}
	listed := doc("$in", bson.A{codec.Fingerprint(check), doc("$literal", o[labelOf(check)])})
	return doc("$and", bson.A{refusal, doc("$expr", doc("$cond", bson.A{listed, false, labelOf(check)}))})
}

// sparedBy reads back what sparing has put in a validator.
func sparedBy(validator bson.Raw) oldRows {
	spared := oldRows{}
	list, _ := validator.Lookup("$or", "0", "$nor").ArrayOK()
	refusals, _ := list.Values() // There are none if it is absent.
	for _, refusal := range refusals {
		filter, _ := refusal.DocumentOK()
		choice, _ := filter.Lookup("$and", "1", "$expr", "$cond").ArrayOK()
		var prints []int64
		if label, ok := bson.Raw(choice).Lookup("2").StringValueOK(); ok && bson.Raw(choice).Lookup("0", "$in", "1", "$literal").Unmarshal(&prints) == nil {
			spared[label] = prints
		}
	}
	return spared
}

// oldRowSearch is one pass over a collection. Each copy needs its own, and so does a side that has become
// live, since replay may have brought an old row after the standby's.
type oldRowSearch struct {
	generation int64
	standby    bool
	walk       walk
	// found and count belong to the walk, and result is set once that has ended.
	found  oldRows
	count  int
	result atomic.Pointer[oldRows]
}

// knownOldRows returns those of the latest search, if it has ended.
func (c *collection) knownOldRows() oldRows {
	if search := c.oldRows.Load(); search != nil && search.result.Load() != nil {
		return *search.result.Load()
	}
	return nil
}

// SpareOldRows implements side.Indexer.
func (s *Side) SpareOldRows(ctx context.Context, t *record.Table) error {
	c := s.collectionOf(t)
	checks := slices.DeleteFunc(slices.Clone(t.Checks), func(check record.Check) bool { return !check.WhenSet })
	if len(checks) == 0 {
		return nil
	}
	v, err := s.currentView(ctx, scope{tables: []*record.Table{t}})
	if err != nil {
		return err
	}
	pass := func() error { return c.searchOldRows(ctx, checks, v.gates[t.Name].Generation, v.Step == side.Standby) }
	return s.admitLateRules(ctx, c, pass, func(late lateRules) lateRules { late.spared = late.spared.with(c.knownOldRows()); return late })
}

func (c *collection) searchOldRows(ctx context.Context, checks []record.Check, generation int64, standby bool) error {
	began, visited := time.Now(), false
	c.searching.Lock()
	defer c.searching.Unlock()
	search := c.oldRows.Load()
	if search == nil || search.generation != generation || search.standby != standby || search.count > mostOldRows {
		search = &oldRowSearch{generation: generation, standby: standby, found: oldRows{}}
		c.oldRows.Store(search)
	} else if search.result.Load() != nil {
		return nil
	}
	err := search.walk.resume(ctx, c, proofreadRows, func(ids bson.A) error {
		if visited && time.Since(began) > oldRowsTime {
			return fmt.Errorf("table %q: %w", c.Table.Name, side.ErrSearching)
		}
		visited = true
		return search.among(ctx, c, checks, ids)
	})
	if err == nil {
		search.result.Store(&search.found)
	}
	return err
}

func (search *oldRowSearch) among(ctx context.Context, c *collection, checks []record.Check, ids bson.A) error {
	run, count := oldRows{}, search.count
	for _, check := range checks {
		breaking := doc("$and", bson.A{doc("_id", doc("$in", ids)), c.Codec.Breach(check)})
		cursor, err := c.Find(ctx, breaking, options.Find().SetProjection(doc("print", c.Codec.Fingerprint(check))))
		rows, err := all[struct{ Print int64 }](ctx, cursor, err)
		if err != nil {
			return err
		}
		for _, row := range rows {
			run[labelOf(check)] = append(run[labelOf(check)], row.Print)
		}
		if count += len(rows); count > mostOldRows {
			search.count = count
			return &side.MigrationError{
				Table: c.Table.Name, WayOn: "mend them on the live side, or drop the check",
				Cause: fmt.Sprintf("over %d old rows break a domain's check, such as %q, under which MongoDB takes no update of their other fields", mostOldRows, check.Name),
			}
		}
	}
	for label, prints := range run {
		search.found[label] = append(search.found[label], prints...)
	}
	search.count = count
	return nil
}
