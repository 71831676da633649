package wal

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/record"
	"github.com/tidemark/tidemark/internal/side"
)

func FuzzAnyMessageGivesAnErrorOrWholeChanges(f *testing.F) {
	const (
		id       = "\x00\x00\x00\x07"
		tuple    = "\x00\x01t\x00\x00\x00\x015"
		relation = "R" + id + "public\x00t\x00d\x00\x01\x01k\x00" + id + id
	)
	for _, seed := range []string{
		relation, "I" + id + "N" + tuple, "U" + id + "K" + tuple + "N" + tuple, "D" + id + "K" + tuple, "D" + id + "N",
		"I" + id + "N\x00\x01t\xff\xff\xff\xff", "I" + id + "N\x00\x00", "T\xff\xff\xff\xff\x00" + id, "M", "C", "",
	} {
		f.Add([]byte(seed))
	}
	table := &record.Table{Name: "t", Columns: []record.Column{{Name: "k", Type: record.Int64}}, Key: []int{0}}
	source := Source{Relations: map[string]*catalog.Relation{
		"t": {Table: table, Columns: []catalog.Column{{Codec: value.Codec{Type: record.Int64}, TypeOID: 7, TypeModifier: 7}}},
	}}
	header := append([]byte{'w'}, make([]byte, 24)...)
	begin := append(binary.BigEndian.AppendUint64([]byte{'B'}, 100), make([]byte, 12)...)
	f.Fuzz(func(t *testing.T, output []byte) {
		d := newDecoder(source, side.LogRequest{Shards: 2})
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
