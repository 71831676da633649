package mongo

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// Each text misses its forbidden pattern in the way that takes most steps, at lengths on both sides of what PCRE can decide.
func TestNoLengthOfATextMakesItsPatternGiveUp(t *testing.T) {
	t.Parallel()
	cluster := mongotest.New(t, mongotest.Options{CacheGiB: 0.25})
	for _, pattern := range []string{
		`^.*a[0-9]`, `^[a-z]+(b|[a-z]c)?\z`, `^[^@]+[ab]+\z`, `^[a-z]*[ab]+[^@]*\z`, `^(a|[a-z]*)(.*|b)a{1,900}[0-9]`, `^[a-z]+(-|[0-9]+)?\z`,
		"^" + strings.Repeat("(a|[ab])", 30) + "[0-9]",
	} {
		f := withPattern(t, cluster, pattern, false)
		for length := 11 << 20; length > 0; length = min(length*3/4, 300_000) {
			_, err := f.admin.Collection("accounts").InsertOne(f.ctx, store.Doc("_id", length, "note", strings.Repeat("a", length)+"@"))
			f.require(err == nil, "under !~ %s, %d characters gave %.300v", pattern, length, err)
		}
	}
}
