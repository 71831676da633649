package spec_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/spec"
)

func TestURLsAreComparedInAllButTheirSecrets(t *testing.T) {
	for _, c := range []struct {
		a, b        string
		place, rest bool
	}{
		{"postgres://u:old@h:1/d?a=b@c", "postgres://u:n@w@h:1/d?a=b@c", true, true},
		{"postgres://u@h:1/d?password=a@b&x=1", "postgres://u@h:1/d?password=c&x=1", true, true},
		{"mongodb://u:a?b@h:1,i:2/d?tlsCertificateKeyFilePassword=a", "mongodb://u:c@h:1,i:2/d?tlsCertificateKeyFilePassword=b", true, true},
		{"postgres://u:p@h:1/d", "postgres://v:p@h:1/d", true, false},
		{"postgres://u:p@h:1/d?sslmode=require&a=b@c", "postgres://u:p@h:1/d?sslmode=disable&a=b@c", true, false},
		{"postgres://u:p@h:1/d?a=b@c", "postgres://u:p@h:1/e?a=b@c", false, false},
		{"postgres://h:1?a=b@c", "postgres://h:2?a=b@c", false, false},
		{"postgres://h:1/d?password=a@b", "postgres://h:2/e?password=a@b", false, false},
		{"postgres://u:p@h:1/d?dbname=d", "postgres://u:p@h:1/d?dbname=e", false, false},
		{"mongodb://u:p@h:1/d?appName=a@b", "mongodb://u:p@i:1/d?appName=a@b", false, false},
		{"docstore://h:1,h:2", "docstore://h:1,h:3", false, false},
	} {
		if place, rest := spec.SamePlace(c.a, c.b), spec.SameButForSecrets(c.a, c.b); place != c.place || rest != c.rest {
			t.Errorf("%s and %s: the same place is %t, and the same but for secrets is %t", c.a, c.b, place, rest)
		}
	}
}
