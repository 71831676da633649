package wal

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	id       = "\x00\x00\x00\x07"
	tuple    = "\x00\x01t\x00\x00\x00\x015"
	relation = "R" + id + "public\x00t\x00d\x00\x01\x01k\x00" + id + id
)

var (
	table  = &record.Table{Name: "t", Columns: []record.Column{{Name: "k", Type: record.Int64}}, Key: []int{0}}
	source = Source{Relations: map[string]*catalog.Relation{
		"t": {Table: table, OID: 7, Columns: []catalog.Column{{Codec: value.Codec{Type: record.Int64}, TypeOID: 7}}},
	}}
	begin = append(binary.BigEndian.AppendUint64([]byte{'B'}, 100), make([]byte, 12)...)
)

// A window may end with the commit that the next one starts with, and may be cut off inside it.
func TestTransactionThatIsSentAgainGivesEachChangeOnce(t *testing.T) {
	insert := []byte("I" + id + "N" + tuple)
	messages := [][]byte{begin, []byte(relation), insert, insert, binary.BigEndian.AppendUint64(append([]byte{'C'}, make([]byte, 9)...), 130)}
	for cut := range messages {
		d := newDecoder(source, side.LogRequest{})
		for _, sent := range [][][]byte{messages[:cut+1], messages} {
			d.resume()
			for _, m := range sent {
				if err := d.decodeBare(m); err != nil {
					t.Fatal(err)
				}
			}
		}
		if c := d.batch.Changes; len(c) != 2 || c[1].Position != (side.Position{Commit: 100, Index: 3}) {
			t.Errorf("cut after message %d: got %+v", cut, c)
		}
	}
}

func FuzzAnyMessageGivesAnErrorOrWholeChanges(f *testing.F) {
	for _, seed := range []string{
		relation, "I" + id + "N" + tuple, "U" + id + "K" + tuple + "N" + tuple, "D" + id + "K" + tuple, "D" + id + "N",
		"I" + id + "N\x00\x01t\xff\xff\xff\xff", "I" + id + "N\x00\x00", "T\xff\xff\xff\xff\x00" + id, "M", "C", "",
	} {
		f.Add([]byte(seed))
	}
	header := append([]byte{'w'}, make([]byte, 24)...)
	f.Fuzz(func(t *testing.T, output []byte) {
		d := newDecoder(source, side.LogRequest{})
		for _, sound := range [][]byte{begin, []byte(relation)} {
			if err := d.decode(slices.Concat(header, sound)); err != nil {
				t.Fatal(err)
			}
		}
		if d.decode(slices.Concat(header, output)) != nil {
			return
		}
		for _, change := range d.batch.Changes {
			if _, err := table.KeyValues(nil, change.Key); change.Kind <= side.Delete && (err != nil || !change.Row.Valid(1)) {
				t.Errorf("got %+v", change)
			}
		}
	})
}
