package postgres_test

import "testing"

func TestConfinedReplayTakesAnyNameOfAColumn(t *testing.T) {
	f := parallel(t, spy+`CREATE TABLE t ("it's $2::text[]" int PRIMARY KEY, "a $1::text[] b" int CHECK (spy("a $1::text[] b") > 0), "$1::integer" int)`)
	f.cutOver()
	f.asOwnerOnly("replay", func() {
		f.ok(f.apply(f.put("t", 1, 2, 3), f.put("t", 2, 2, 3)))
		f.ok(f.apply(f.put("t", 1, 4, 5), f.remove("t", 2)))
	})
	f.want("SELECT t FROM t", "(1,4,5)")
}
