package shard

import (
	"bytes"
	"testing"

	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
	"github.com/tidemark/tidemark/internal/side"
)

func TestAPositionInEachRowRefusesLateChanges(t *testing.T) {
	r := prepared(t)
	for _, step := range []struct {
		commit     uint64
		body, want []byte
	}{{5, counter(5), counter(5)}, {4, counter(4), counter(5)}, {7, nil, nil}, {6, counter(6), nil}, {8, counter(8), counter(8)}, {7, nil, counter(8)}} {
		kind := wire.Put
		if step.body == nil {
			kind = wire.Delete
		}
		to := wire.CursorMessage(side.Lane{}, side.Cursor{Generation: 1, Position: side.EndOf(step.commit)})
		r.run(&pb.Command{Kind: &pb.Command_Apply{Apply: &pb.Apply{To: to, Items: op(kind, "a", step.body).Items}}})
		finder := newFinder(r.db)
		got, err := finder.find(documentSpace.key("c", []byte("a")))
		if err != nil || !bytes.Equal(got.document, step.want) {
			t.Errorf("after commit %d the key holds %x, %v", step.commit, got.document, err)
		}
		must(t, finder.close())
	}
}
