package spec_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/spec"
)

func TestDescribeNamesTheDatabaseAndNoSecret(t *testing.T) {
	for url, want := range map[string]string{
		"postgres://tidemark:p@ss/w?rd@db1:5432/ledger":     "PostgreSQL at db1:5432/ledger",
		"postgresql://db1/ledger?password=secret":           "PostgreSQL at db1/ledger",
		"mongodb://tidemark:secret@a:1,b:2/ledger?tls=true": "MongoDB at a:1/ledger",
		"docstore://127.0.0.1:7001,127.0.0.1:7002":          "the document store at 127.0.0.1:7001",
	} {
		if got := spec.Describe(url); got != want {
			t.Errorf("%s is %q, want %q", url, got, want)
		}
	}
}
