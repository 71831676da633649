package stranded

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
	"github.com/tidemark/tidemark/internal/role/control/schema"
)

// The source's log tells which keys it has written between its opening and the making of the list. Replay
// then lets that log go, so the list has a digest of each other key's row, by which a later write shows.

const keysPerLookup = 512

// baseline is what was known of a key when the list was made.
type baseline struct {
	State api.KeyState `json:"state"`
	// Sum is the rowSum of a key that was unchanged.
	Sum uint64 `json:"sum,omitempty"`
}

// rowSum is 0 for no row. It leaves out the columns that the target does not decide.
func rowSum(t *record.Table, row record.Row) uint64 {
	if row == nil {
		return 0
	}
	var own record.Row
	for i, v := range row.Values(nil, len(t.Columns)) {
		if !t.Columns[i].Generated && !t.Columns[i].Excluded {
			own = own.Append(v)
		}
	}
	return xxh3.Hash(own) | 1
}

func keySum(table string, key record.Key) uint64 { return xxh3.HashSeed(key, xxh3.HashString(table)) }

// shapeSums remembers, for each table, a sum that changes with whatever a row's bytes depend on.
type shapeSums map[*record.Table]uint64

func (s shapeSums) of(t *record.Table) uint64 {
	if known, ok := s[t]; ok {
		return known
	}
	sum := xxh3.New()
	for _, c := range t.Columns {
		fmt.Fprintf(sum, "%q %s %s;", c.Name, c.Type, c.Element)
		if c.Embeds != nil {
			fmt.Fprintf(sum, "%d;", s.of(c.Embeds.Table))
		}
	}
	s[t] = sum.Sum64()
	return s[t]
}

// fileSums remembers, for each table, a sum that changes once the plan has followed a rewrite, after which a value may mean something else.
type fileSums map[*record.Table]uint64

func (s fileSums) of(t *record.Table) uint64 {
	if s[t] == 0 {
		sum := xxh3.New()
		for _, member := range t.Family() {
			fmt.Fprintf(sum, "%s %s;", member.Identity, member.Revision)
			for _, part := range member.Parts {
				fmt.Fprintf(sum, "%v;", part.File)
			}
		}
		s[t] = sum.Sum64() | 1
	}
	return s[t]
}

// keySet has keys by table, each once.
type keySet map[*record.Table]map[string]bool

func (s keySet) add(t *record.Table, key record.Key) {
	if s[t] == nil {
		s[t] = map[string]bool{}
	}
	if _, foreign := key.Foreign(); len(key) > 0 && !foreign {
		s[t][string(key)] = true
	}
}

// each visits what the source now has for each key, which is nil for no row. It leaves out what cannot be read.
func (s keySet) each(ctx context.Context, source side.Side, visit func(side.RowID, record.Row)) error {
	for t, set := range s {
		keys := make([]record.Key, 0, len(set))
		for key := range set {
			keys = append(keys, record.Key(key))
		}
		for some := range slices.Chunk(keys, keysPerLookup) {
			call, cancel := context.WithTimeout(ctx, duty.LookTimeout)
			entries, _, err := source.Lookup(call, side.LookupRequest{Table: t, Keys: some, Sample: true})
			if cancel(); errors.Is(err, side.ErrAltered) { // The plan follows that only once there is a list.
				break
			} else if err != nil {
				return fmt.Errorf("look up keys of table %q on the source: %w", t.Name, err)
			}
			for i, entry := range entries {
				if entry.Problem == "" {
					visit(side.IDOf(t, some[i]), entry.Row)
				}
			}
		}
	}
	return nil
}

// baselines returns one for each of the keys of which anything is known.
func baselines(ctx context.Context, now schedule.Situation, keys keySet) (map[side.RowID]baseline, error) {
	known, source := map[side.RowID]baseline{}, now.Sides.Source
	if now.State.Rescue.Passed != 0 || len(keys) == 0 { // The keys may have had writes in an earlier list.
		return nil, nil
	}
	// In this order, a row whose key is not in the log, and whose table is not altered, is the one that the source opened with.
	err := keys.each(ctx, source, func(id side.RowID, row record.Row) { known[id] = baseline{api.Unchanged, rowSum(id.Table, row)} })
	var head side.Position
	if err == nil {
		head, err = source.Head(ctx, 0)
	}
	if err == nil {
		err = read(ctx, source, duty.Stretch{LogRequest: side.LogRequest{After: now.State.Origin.Positions[0]}, Through: head}, func(changes []side.Change) {
			for _, c := range changes {
				if id := side.IDOf(c.Table, c.Key); known[id].State != "" {
					known[side.IDOf(c.Table, slices.Clone(c.Key))] = baseline{State: api.Changed}
				} else if c.Kind == side.Truncate || c.Kind == side.Reshape {
					for key := range keys[c.Table] {
						delete(known, side.IDOf(c.Table, record.Key(key)))
					}
					delete(keys, c.Table)
				}
			}
		})
	}
	if err != nil && side.Classify(err) == side.AboutMigration { // The list matters more than the states.
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	altered, err := schema.Altered(ctx, now)
	maps.DeleteFunc(known, func(id side.RowID, b baseline) bool { return b.State == api.Unchanged && altered[id.Table.Name] })
	return known, err
}

// read visits the changes in a stretch of a side's log, and none after it.
func read(ctx context.Context, of side.Side, stretch duty.Stretch, visit func([]side.Change)) error {
	if !stretch.After.Before(stretch.Through) {
		return nil
	}
	return stretch.ReadUnlessSilent(ctx, of, duty.LookTimeout, func(ctx context.Context, log side.Log) (side.LogBatch, error) {
		batch, err := log.Next(ctx)
		if err == nil {
			visit(slices.DeleteFunc(batch.Changes, func(c side.Change) bool { return stretch.Through.Before(c.Position) }))
		}
		return batch, err
	})
}
