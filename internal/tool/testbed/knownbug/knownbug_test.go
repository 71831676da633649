package knownbug

import (
	"errors"
	"testing"
)

type judged struct {
	testing.TB
	failed bool
}

func (j *judged) Errorf(string, ...any) { j.failed = true }

func TestOnlyTheStatedFailurePasses(t *testing.T) {
	for _, c := range []struct {
		symptom string
		verdict error
		fails   bool
	}{
		{"rows are missing", errors.New("3 rows are missing"), false},
		{"rows are missing", errors.New("the server is down"), true},
		{"rows are missing", nil, true},
		{"", errors.New("anything"), true},
	} {
		j := &judged{TB: t}
		if Expect(j, "a bug", c.symptom, c.verdict); j.failed != c.fails {
			t.Errorf("expecting %q of %v: failed is %t", c.symptom, c.verdict, j.failed)
		}
	}
}
