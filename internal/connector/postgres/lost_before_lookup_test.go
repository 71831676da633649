package postgres_test

import (
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

func TestRowThatIsLostBeforeItsLookupIsNotDeleted(t *testing.T) {
	f := parallel(t, virtualFees)
	f.exec("UPDATE fee SET net = 10 WHERE id = 1")
	f.admin("CREATE EXTENSION pg_surgery; SELECT heap_force_kill('fee', ARRAY(SELECT ctid FROM fee WHERE id = 1))")
	changes := f.changes(f.start)
	verdict := store.ErrIf(len(changes) > 0 && changes[0].Kind == side.Delete, errors.New("the update came as a deletion"))
	knownbug.Expect(t, "a row that is lost between its change and replay's lookup loses its document", "as a deletion", verdict)
}
