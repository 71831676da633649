package spec_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/spec"
)

func TestStarterChangesNothingOfAURLButItsPassword(t *testing.T) {
	for url, secret := range map[string]string{
		"mongodb://u:%@h:27017/d?appName=ops@bank":                   "s3cret",
		"mongodb://u:%@a:1,[::1]:2/d?appName=ops@bank&replicaSet=rs": "s3@cr?et",
		"mongodb://h:27017/d?appName=ops@bank":                       "",
		"postgres://h:5432/d?user=ops@bank&password=%":               "s3@cret",
		"postgres://u:%@${HOST}:${PORT}?application_name=ops@bank":   "s3cret",
		// No driver takes these, and their passwords must stay out of the file too.
		"mongodb://u:%@h/d":        "P@ss/w?x=1",
		"mongodb://u:%@h/e":        "2024?w=x",
		"mongodb://u:%@h/a":        "s3/cret",
		"mongodb://u:%@h/b":        "s3/c?r=et",
		"mongodb://u:%@h/c?tls=on": "12/34",
	} {
		file := builtInPair
		file.Target.URL = strings.Replace(url, "%", secret, 1)
		want := "url: " + strconv.Quote(strings.Replace(url, "%", "${TARGET_PASSWORD}", 1))
		if text := string(spec.Starter(file, nil, nil, nil)); !strings.Contains(text, want) {
			t.Errorf("the file lacks %s:\n%s", want, text)
		}
	}
}
