package mongo

import (
	"testing"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestDefaultConcernMustCountAMajority(t *testing.T) {
	t.Parallel()
	f := newFixture(t, mongotest.New(t, mongotest.Options{Members: 4, CacheGiB: 0.25}))
	for w, weak := range map[int]bool{2: true, 3: false} {
		f.setDefaultConcern(store.Doc("w", w))
		problems, err := f.side.durabilityProblems(f.ctx)
		f.require(err == nil && len(problems) > 0 == weak, "with w: %d of four members, the problems are %v (%v)", w, problems, err)
	}
}
