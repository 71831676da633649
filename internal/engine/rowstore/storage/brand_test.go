package storage

import (
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/engine/lsm"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
	"github.com/tidemark/tidemark/internal/engine/rowstore/wire"
)

func TestReadFromBeforeAnAcceptanceNotesNoDamage(t *testing.T) {
	must := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	db, err := lsm.Open(t.TempDir(), diskOptions(1<<20), byte(rowSpace))
	must(err)
	n, address := &node{db: db}, wire.AppendAddress(nil, 1, []byte("key"))
	w := &writer{Batch: db.NewBatch(0)}
	w.put(sumSpace, address, brandOf("", nil))
	must(w.commit())
	before := db.NewSnapshot()
	finder := before.NewFinder()
	w = &writer{Batch: db.NewBatch(0)}
	w.putSum(address, nil)
	must(w.commit())

	sound, err := n.checkServed(finder, address, nil, false)
	noted, failure := n.damageIn(&rowpb.Span{Table: 1})
	if must(err, failure, finder.Close(), before.Close(), db.Close()); sound || len(noted) > 0 {
		t.Errorf("the read was served: %v, and noted %v", sound, noted)
	}
}
