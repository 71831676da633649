package spec_test

import (
	"reflect"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/spec"
)

func TestDeclaredIndexesAreRead(t *testing.T) {
	parse := func(section string) (*spec.File, error) {
		return spec.Parse([]byte(minimal+"mapping: "+section), func(string) (string, bool) { return "", false })
	}
	f, err := parse("{a: {indexes: [{keys: [x, -y], unique: true, where: {gone: null, n: 1, s: [p, q]}}]}}")
	want := []mapping.IndexRule{{Keys: []string{"x", "-y"}, Unique: true, Where: map[string][]string{"gone": nil, "n": {"1"}, "s": {"p", "q"}}}}
	if err != nil || !reflect.DeepEqual(f.Mapping["a"].Indexes, want) {
		t.Fatalf("got %+v, %v", f, err)
	}
	for section, want := range map[string]string{
		"{a: {indexes: {keys: [x]}}}":                         "mapping.a.indexes must be a list",
		"{a: {indexes: [{unique: true}]}}":                    "item 1 of mapping.a.indexes needs the field keys",
		"{a: {indexes: [{keys: []}]}}":                        "is empty",
		"{a: {indexes: [{keys: [x], where: {x: {$gt: 1}}}]}}": "must be null, a value or a list of values",
		"{a: {indexes: [{keys: [x], where: x IS NULL}]}}":     "must hold fields",
		`{"*": {indexes: [{keys: [x]}]}}`:                     "nor indexes",
	} {
		if _, err := parse(section); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v, want %q", section, err, want)
		}
	}
}
