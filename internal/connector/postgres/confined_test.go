package postgres_test

import (
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

func TestConfinedReplayTakesAnyNameOfAColumn(t *testing.T) {
	f := parallel(t, spy+`CREATE TABLE t ("it's $2::text[]" int PRIMARY KEY, "a $1::text[] b" int CHECK (spy("a $1::text[] b") > 0), "$1::integer" int)`)
	f.cutOver()
	f.asOwnerOnly("replay", func() {
		f.ok(f.apply(f.put("t", 1, 2, 3), f.put("t", 2, 2, 3)))
		f.ok(f.apply(f.put("t", 1, 4, 5), f.remove("t", 2)))
	})
	f.want("SELECT t FROM t", "(1,4,5)")
}

func TestConfinedReplayWritesNothingToTheCatalog(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), spy+"CREATE TABLE t (id int PRIMARY KEY CHECK (spy(id) > 0))")
	f.cutOver()
	f.ok(f.apply(f.put("t", 1)))
	const nextOID = "lo_create(0)::int8"
	before := f.text(nextOID)
	f.ok(f.apply(f.put("t", 2)))
	var verdict error
	if f.text(nextOID+" - "+before) != "1" {
		verdict = errors.New("the batch made objects")
	}
	knownbug.Expect(t, "each confined batch makes a function and a view", "made objects", verdict)
}
