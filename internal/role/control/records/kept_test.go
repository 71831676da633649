package records_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/control/kv/memkv"
	"github.com/tidemark/tidemark/internal/role/control/records"
)

// key opens only what it has sealed itself.
type key byte

func (k key) Seal(plain []byte) []byte { return append([]byte{byte(k)}, plain...) }

func (k key) Open(sealed []byte) ([]byte, error) {
	if sealed[0] != byte(k) {
		return nil, transport.ErrOtherKey
	}
	return sealed[1:], nil
}

func TestRowsKeptUnderAnotherKeyHideNoOthersAndAreNotDiscarded(t *testing.T) {
	store := &memkv.Store{}
	lead := func(k key) *records.Term {
		r := records.New(store, k)
		pulse, err := r.Pulse(t.Context())
		must(t, err)
		term, err := r.TakeOver(t.Context(), pulse, "node")
		must(t, err)
		return term
	}
	list := func(term *records.Term) (details []string, last string) {
		batches, err := term.KeptBatches(t.Context(), "", 10)
		must(t, err)
		for _, batch := range batches {
			rows, err := term.KeptRows(t.Context(), batch)
			must(t, err)
			details, last = append(details, rows[0].Detail), batch.Name
		}
		return details, last
	}
	for _, k := range []key{'b', 'a', 'b'} {
		_, err := lead(k).AddKept(t.Context(), []api.KeptRow{{Detail: string(rune(k))}})
		must(t, err)
	}
	term := lead('b')
	details, last := list(term)
	if len(details) != 3 || !strings.Contains(details[1], "another key") || details[2] != "b" {
		t.Fatalf("listed %q", details)
	}
	must(t, term.DiscardKept(t.Context(), last))
	if details, _ = list(lead('a')); !slices.Equal(details, []string{"a"}) {
		t.Errorf("the discard left %q", details)
	}
}
