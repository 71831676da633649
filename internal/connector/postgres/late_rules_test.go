package postgres_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
)

func TestParentIsNotDeletedUnnotedWhileItsColumnHasANewName(t *testing.T) {
	f := parallel(t, family+"CREATE TABLE child (id int PRIMARY KEY, p text REFERENCES parent (code)); INSERT INTO child VALUES (7, 'a')")
	f.cutOver()
	f.ok(f.apply(f.remove("parent", 2)))
	f.admin("ALTER TABLE parent RENAME code TO number")
	for range 2 { // the second try reads the foreign keys anew
		f.fails(f.apply(f.remove("parent", 1)), side.ErrAltered)
	}
	f.replan()
	f.ok(f.apply(f.remove("parent", 1)))
	f.vetted(`_fkey" at [7] `)
}

func TestDeferrableConstraintCountsFromTheNextBatch(t *testing.T) {
	f := parallel(t, "CREATE TABLE seat (id int PRIMARY KEY, no int)")
	f.cutOver()
	f.ok(f.apply(f.put("seat", 1, 1)))
	f.admin("ALTER TABLE seat ADD CONSTRAINT seat_no UNIQUE (no) DEFERRABLE")
	f.refusedBy("seat_no", f.apply(f.put("seat", 2, 1)))
	f.ok(f.apply(f.put("seat", 2, 2)))
}
