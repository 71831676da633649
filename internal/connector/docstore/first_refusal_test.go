package docstore

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
)

// From 16 shards on, a transaction takes two rounds, and its decider is not asked if a holder refuses.
func TestFirstOpThatFailsNamesTheRefusalAcrossShards(t *testing.T) {
	for _, shards := range []int{3, 17} {
		t.Run(fmt.Sprint(shards), func(t *testing.T) {
			b := openBank(t, shards, 1, 2*shards)
			absent := func(account int) int { return shards + account }
			for account := range 3 {
				b.eventually(func() error { return b.do(b.op(record.Delete, absent(account), nil), b.add(account, 1)).Err })
			}
			for _, order := range [][3]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
				failing := []struct {
					op  record.Op
					err error
				}{
					{b.whole(record.Insert, order[0]), record.ErrExists},
					{b.add(absent(order[1]), 1), record.ErrNotFound},
					{b.add(order[2], math.MaxInt64), record.ErrOverflow},
				}
				for first := range failing {
					ops := []record.Op{b.add(order[(first+1)%3], 1), failing[first].op, failing[(first+1)%3].op, failing[(first+2)%3].op}
					if err := b.do(ops...).Err; !errors.Is(err, failing[first].err) {
						t.Errorf("on the shards %v: got %v, want %v", order, err, failing[first].err)
					}
				}
			}
		})
	}
}
