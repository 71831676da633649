package mongo

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// peakHeap returns by how much the live heap grew, at most, while work ran.
func peakHeap(work func()) (grown int64) {
	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before, done := live(), make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	for {
		select {
		case <-done:
			return grown
		default:
			grown = max(grown, live()-before)
		}
	}
}

// It measures the process's heap, and so runs alone. The rows take 1 MB, and their documents 60.
func TestSparseRowsAreNotAllHeldAsDocuments(t *testing.T) {
	table := &record.Table{Name: "forms", Key: []int{0}, Columns: []record.Column{{Name: "id", Type: record.Int64}}}
	for i := range 500 {
		table.Columns = append(table.Columns, record.Column{Name: fmt.Sprint(strings.Repeat("c", 56), i), Type: record.Text})
	}
	f := newFixture(t, mongotest.New(t, mongotest.Options{}), table).copying()
	form := func(id int64, text ...record.Value) record.Row {
		return record.NewRow(slices.Concat([]record.Value{record.IntValue(id)}, text, make([]record.Value, 500-len(text)))...)
	}
	const count = 2000
	var rows []record.Row
	var changes []side.Change
	for id := range int64(count) {
		rows, changes = append(rows, form(id)), append(changes, f.put(form(count+id)))
	}
	unfit := f.loadOf(append(rows[:count:count], form(-1, record.TextValue(strings.Repeat("x", 16<<20))))...)
	_, err := f.side.Load(f.ctx, unfit)
	f.wantRejected(err, f.key(-1))
	f.wantRows()

	// One transaction of the copy at a time, so that only what waits for its turn is measured.
	for _, turns := range f.side.Loads {
		f.ok(turns.Acquire(f.ctx, store.RowsInFlight-store.LeastLoadWeight))
	}
	batch := f.batch(0, changes...)
	for name, work := range map[string]func(){
		"the copy": func() { _, err = f.side.Load(f.ctx, f.loadOf(rows...)) },
		"replay":   func() { err = f.side.Apply(f.ctx, batch) },
	} {
		grown := peakHeap(work)
		f.require(err == nil && grown < 40<<20, "%s held %d MiB, and gave %v", name, grown>>20, err)
	}
	stored, err := f.admin.Collection("forms").CountDocuments(f.ctx, store.Doc())
	f.require(err == nil && stored == 2*count, "%d rows arrived (%v)", stored, err)
}
