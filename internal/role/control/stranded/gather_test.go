package stranded

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

var table = &record.Table{Name: "accounts"}

func change(key string, stamp side.Stamp, txn uint64) side.Change {
	return side.Change{Table: table, Key: record.Key(key), Order: stamp, Txn: txn}
}

func TestTransactionsAreWholeAndInTheOrderOfEachKey(t *testing.T) {
	g := &gathering{after: 4, maxBytes: listBytes}
	g.add([]side.Change{change("z", 4, 9), change("a", 5, 2), change("b", 5, 1), change("x", 7, 0), change("y", 7, 0)})
	g.add([]side.Change{change("c", 5, 1), change("c", 6, 2), change("d", 6, 3)})
	var got []string
	for _, txn := range g.transactions() {
		var keys []byte
		for _, c := range txn {
			keys = append(keys, c.Key...)
		}
		got = append(got, string(keys))
	}
	if want := []string{"bc", "ac", "d", "x", "y"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestListsThatAreFullHaveEveryChangeOnceBetweenThem(t *testing.T) {
	const stamps, maxBytes = 500, 10_000
	var log []side.Change
	for i := range 2 * stamps {
		log = append(log, change(fmt.Sprint(i), side.Stamp(1+i/2), uint64(1+i/2)))
	}
	rand.Shuffle(len(log), func(i, j int) { log[i], log[j] = log[j], log[i] })
	next, lists := side.Stamp(1), 0
	for g := (&gathering{}); lists == 0 || g.through != 0; lists++ {
		g = &gathering{after: g.through, maxBytes: maxBytes}
		for some := range slices.Chunk(log, 7) {
			if g.add(some); g.bytes > maxBytes {
				t.Fatalf("it holds %d bytes", g.bytes)
			}
		}
		for _, txn := range g.transactions() {
			if len(txn) != 2 || txn[0].Order != next {
				t.Fatalf("want the whole of stamp %d, and have %v", next, txn)
			}
			next++
		}
	}
	if next != stamps+1 || lists < 2 {
		t.Errorf("%d lists came to stamp %d", lists, next)
	}
}
