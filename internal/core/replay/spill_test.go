package replay

import (
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// LimitSpill is for the stories.
func (f *Feed) LimitSpill(bytes int64) { f.spill.limitBytes = bytes }

// HeldBytes is how much of the log waits in memory for the lanes.
func (f *Feed) HeldBytes() (held int) {
	for _, p := range f.parts {
		p.mu.Lock()
		held += p.latest.bytes()
		p.mu.Unlock()
	}
	for _, l := range f.lanes {
		l.queue.mu.Lock()
		held += l.queue.bytes
		l.queue.mu.Unlock()
	}
	return held
}

func fullParcel(t *testing.T) parcel {
	full := side.Change{
		Kind: side.Unfit, Anew: true, Existed: true, Inserted: true, Reread: true, Table: &record.Table{Name: "a"},
		Key: record.Key("key"), Row: record.Row("a secret row"), Position: side.Position{Commit: 1 << 60, Index: 1 << 30}, Problem: "problem", Stored: "{}",
		Stamp: 1<<61 + 3, Order: 1 << 62, Txn: 1<<63 + 5,
	}
	for field, value := range reflect.ValueOf(full).Fields() {
		// A mark is whole without its child, no log gives a repair, and no lane is dealt a table's fault.
		if value.IsZero() && field.Name != "Child" && field.Name != "Repair" {
			t.Errorf("a change has a field %s, which a spill must keep too", field.Name)
		}
	}
	other := &record.Table{Name: "b"}
	return parcel{
		{changes: []side.Change{full, {Table: other, Existed: true, Row: record.Row{}}}, bytes: 300, through: side.EndOf(7), urgent: true},
		{changes: []side.Change{}, through: side.EndOf(7)},
		{changes: []side.Change{{Kind: side.Delete, Table: other, Key: record.Key{}}}, bytes: 128, through: side.EndOf(7)},
	}
}

func TestASpillGivesBackAllThatItTookAndLeavesNothingToRead(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("TMPDIR", dir)
	s, want := newSpill(), fullParcel(t)
	spilled, err := s.write(want)
	if err != nil {
		t.Fatal(err)
	}
	stored := make([]byte, spilled.size)
	_, err = spilled.file.ReadAt(stored, 0)
	if named, _ := os.ReadDir(dir); err != nil || len(named) > 0 || strings.Contains(string(stored), "secret") {
		t.Errorf("the folder has %v, and the file %q (%v)", named, stored, err)
	}
	if got, err := s.read(spilled); err != nil || !reflect.DeepEqual(got, want) || len(s.files) > 0 {
		t.Errorf("with %d files left, it gave %+v (%v), and not %+v", len(s.files), got, err, want)
	}
	if spilled.parcel[0].changes != nil {
		t.Error("the record of a spilled parcel keeps its changes in memory")
	}
}

func TestADamagedSpillGivesNoChanges(t *testing.T) {
	s := newSpill()
	spilled, err := s.write(fullParcel(t))
	if err == nil {
		_, err = spilled.file.WriteAt([]byte("damage"), 40)
	}
	if err != nil {
		t.Fatal(err)
	}
	if got, err := s.read(spilled); err == nil {
		t.Errorf("it gave %+v", got)
	}
}
