package sim

import (
	"flag"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

var familySeeds = flag.Uint64("family-seeds", 24, "how many seeds to run with an embedded table")

// items is embedded in accounts, in a world with families. An account has one item or none.
const items = "items"

func (w *world) createItems() {
	source, err := w.stores[side.Source].Open(w.ctx, side.Config{})
	if err == nil {
		err = source.As.TableCreator.CreateTable(w.ctx, &record.Table{
			Name: items, Key: []int{0, 1}, Columns: []record.Column{{Name: "account", Type: record.Int64}, {Name: "n", Type: record.Int64}},
			References: []record.Reference{{Name: "owner", Parent: accounts, Columns: []int{0}, ParentColumns: []string{"id"}}},
		})
	}
	if err != nil {
		w.violate("setup", "%v", err)
	}
}

func itemValue(n int64) record.Value {
	return record.ValueOf(record.Pack{}.Append(record.NewRow(record.Value{}, record.IntValue(n))))
}

// ownPart leaves out a row's items, which may be ahead of the rest.
func (w *world) ownPart(table string, row record.Row) record.Row {
	if !w.families || table != accounts || row == nil {
		return row
	}
	return record.NewRow(row.Values(nil, columns)...)
}

// checkItems demands that an account's items on the standby never go backwards.
func (m *mirror) checkItems(row rowID, old, now record.Row) {
	if !m.world.families || row.table != accounts || old == nil || now == nil || old.Partial() {
		return
	}
	has := func(stored record.Row) func(record.Row) bool {
		return func(version record.Row) bool {
			return slices.Equal(version.At(columns).Bytes, stored.At(columns).Bytes)
		}
	}
	if since := slices.IndexFunc(m.truth[row], has(old)); since < 0 || !slices.ContainsFunc(m.truth[row][since:], has(now)) {
		m.world.violate("order", "the items of %v on the %s went from %x to %x, which is no later version", row, m.role, old.At(columns).Bytes, now.At(columns).Bytes)
	} else if !has(old)(now) {
		m.world.count("changes of items", 1)
	}
}

func TestFamilies(t *testing.T) {
	t.Parallel()
	var changes int64
	for seed := *firstSeed; seed < *firstSeed+*familySeeds; seed++ {
		s := newSettings(seed)
		s.families = true
		w := playScript(t, seed, s, (*operator).work)
		if changes += w.counts["changes of items"]; w.violation != "" {
			t.Fatalf("%s\nseed %d: %s", strings.Join(w.story, "\n"), seed, w.violation)
		}
	}
	if t.Logf("%d changes of items were replayed", changes); changes == 0 {
		t.Error("the application never changed an item")
	}
}
