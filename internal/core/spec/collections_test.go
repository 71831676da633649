package spec

import (
	"strings"
	"testing"
)

func TestOnlyMongoDBTakesPlainlyNamedCollections(t *testing.T) {
	const source, target = "name: m\nsource: {url: 'postgres://u@h/d'", "}\ntarget: {url: 'mongodb://u@h/d'"
	for file, want := range map[string]string{
		source + ", collections: [a]" + target + "}":                    "only the target",
		source + target + ", collections: [_tidemark]}":                 "plain names",
		source + target + ", collections: ['a*']}":                      "plain names",
		source + "}\ntarget: {url: 'docstore://h:1', collections: [a]}": "is for MongoDB",
	} {
		if _, err := Parse([]byte(file), nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v, want %q", file, err, want)
		}
	}
}
