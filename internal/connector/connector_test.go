package connector

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/core/side"
)

func TestUnknownSchemeIsRefusedWithoutItsPassword(t *testing.T) {
	for _, url := range []string{"mysql://me:hunter2@127.0.0.1/db", "me:hunter2://x", "password=hunter2", "rowstore://", ""} {
		opened, err := Opener(&transport.Network{})(t.Context(), side.Config{URL: url})
		if opened.Store != nil || err == nil || strings.Contains(err.Error(), "hunter2") || !strings.Contains(err.Error(), "rowstore://") {
			t.Errorf("%q gave %v, %v", url, opened, err)
		}
	}
}

// traceless is a store with no optional interface.
type traceless struct {
	side.Store
	closed bool
}

func (s *traceless) Close() { s.closed = true }

func TestSideThatCannotShowARestoreIsRefused(t *testing.T) {
	store := new(traceless)
	if opened, err := showingRestores(side.Of(store), nil); opened.Store != nil || err == nil || !strings.Contains(err.Error(), "restored") || !store.closed {
		t.Errorf("it gave %v, %v, and closed is %v", opened, err, store.closed)
	}
}
