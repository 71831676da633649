package cli

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/precheck"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
)

func TestLongCheckFitsAScreenWorstFirst(t *testing.T) {
	var problems []side.Problem
	for i := range 300 {
		table := fmt.Sprint("table", i)
		problems = append(problems,
			side.Problem{Table: table, Text: fmt.Sprintf("index %q of %d columns is not built", table+"_idx", i), Fix: "none is needed", Warning: true},
			side.Problem{Text: "a kind of its own: " + strings.Repeat("x", i), Warning: true})
	}
	problems = append(problems,
		side.Problem{Text: precheck.BlocksCutover + "an index is in use", Warning: true},
		side.Problem{Table: "logs", Text: "it has no key", Fix: "ALTER TABLE logs " + strings.Repeat("ADD x, ", 50)},
		side.Problem{Text: "wal_level is replica", Fix: "set it to logical"})
	text := Output{Detail: Brief}.listProblems(problems)
	want := "problem: wal_level is replica\n    fix: set it to logical\nproblem in logs: it has no key\nwarning: a cutover will be refused"
	if !fitsScreen(text) || !strings.HasPrefix(text, want) || !strings.Contains(text, "more of other kinds") || !strings.Contains(text, "--all") {
		t.Errorf("the summary is\n%s", text)
	}
	if kinds := kindsOf(problems); len(kinds) != 304 || len(kinds[303]) != 300 {
		t.Errorf("there are %d kinds", len(kinds))
	}
	for name, c := range map[string]struct {
		detail Detail
		list   []side.Problem
	}{"asked for all": {All, problems}, "in a pipe": {ByOutput, problems}, "short": {Brief, problems[595:]}} {
		if (Output{Out: io.Discard, Detail: c.detail}).listProblems(c.list) != problemsText(c.list) {
			t.Errorf("%s, the list is changed", name)
		}
	}
}

func TestProblemsThatDifferInASizeOrAListAreOfOneKind(t *testing.T) {
	var problems []side.Problem
	for _, rest := range []string{`0 B, because of ["a"]`, `16.4 kB, because of ["b" "c"]`, `2.0 GB, because of ["d" "e" "f"]`} {
		problems = append(problems, side.Problem{Text: "it stays on one shard, with its " + rest})
	}
	if kinds := kindsOf(problems); len(kinds) != 1 {
		t.Errorf("the kinds are %v", kinds)
	}
}

func TestInitAsksAboutEachLikelyToolTable(t *testing.T) {
	var tables []*record.Table
	for name := range strings.FieldsSeq("link_module_migrations orders schema_migrations ops.SchemaVersions script_migrations bird_migrations migration_routes") {
		tables = append(tables, &record.Table{Name: name})
	}
	tables[1].References = []record.Reference{{Parent: "bird_migrations"}}
	var asked strings.Builder
	tools, err := Output{Err: &asked}.askAbout(t.Context(), spec.LikelyToolTables(tables), strings.NewReader("what\nYes\nn\n"))
	if err != nil || strings.Count(asked.String(), "[y/n]") != 4 || !strings.Contains(asked.String(), "question: is script_migrations") {
		t.Errorf("%v, after asking\n%s", err, &asked)
	}
	seed := spec.File{Name: "x", Source: spec.Endpoint{URL: "postgres://db/x"}, Target: spec.Endpoint{URL: "mongodb://db/x"}}
	for want, some := range map[string][]spec.ToolTable{"[link_module_migrations]": tools, "[]": tools[1:]} {
		text := spec.Starter(seed, nil, some, nil)
		if file, err := spec.Parse(text, nil); err != nil || fmt.Sprint(file.ExcludeTables) != want || !strings.Contains(string(text), "# - script_migrations") {
			t.Errorf("%v in\n%s", err, text)
		}
	}
}
