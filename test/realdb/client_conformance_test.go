package realdb

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// conformanceValue is given for a column. It is refused if nothing is stored.
type conformanceValue struct{ Type, As, Given, Respelled, Stored string }

// story is some calls, each after its outcome, and the rows that they leave.
type story struct {
	Name, Schema, Mapping string
	// Only names the side, if it is for one.
	Only        string
	Calls       [][2]string
	Query, Rows string
}

func (v conformanceValue) mapping(column string) string {
	if v.As == "" {
		return ""
	}
	return fmt.Sprintf("%s: {as: %s},", column, v.As)
}

// valueStories share one table, with a column for each value.
func valueStories(values []conformanceValue) (stories []story) {
	table := story{Schema: "CREATE TABLE cells (who text, n int, PRIMARY KEY (who, n)", Mapping: "cells: {columns: {"}
	for n, v := range values {
		table.Schema, table.Mapping = table.Schema+fmt.Sprintf(", c%d %s", n, v.Type), table.Mapping+v.mapping(fmt.Sprint("c", n))
		s, outcome := v.story(fmt.Sprintf("SELECT c%d::text = $v$%s$v$ FROM cells WHERE (who, n) = ('WHO', %[1]d)", n, v.Stored))
		s.Calls = [][2]string{{outcome, fmt.Sprintf(`{"steps": [{"do": "insert", "table": "cells", "row": {"who": "WHO", "n": %d, "c%[1]d": %s}}]}`, n, v.Given)}}
		stories = append(stories, s)
	}
	table.Schema, table.Mapping = table.Schema+")", table.Mapping+"}}"
	return append(stories, table)
}

func (v conformanceValue) story(query string) (_ story, outcome string) {
	s := story{Name: fmt.Sprint(v.Given, " for ", v.Type, " ", v.As), Query: query}
	if v.Stored == "" {
		return s, "refused"
	}
	s.Rows = "(t)"
	return s, "done"
}

// keyStory has FIRST for the client on the source, whose row the copy takes to the target.
func keyStory(n int, v conformanceValue) story {
	table := fmt.Sprint("keys", n)
	s, outcome := v.story(fmt.Sprintf("SELECT k::text = '%s' AND found FROM %s WHERE who = 'WHO'", v.Stored, table))
	s.Schema = fmt.Sprintf("CREATE TABLE %s (who text, k %s, found bool, PRIMARY KEY (who, k))", table, v.Type)
	s.Mapping = fmt.Sprintf("%s: {columns: {%s}}", table, v.mapping("k"))
	once := func(who, key string) string {
		return fmt.Sprintf(`{"once": {"table": %q, "row": {"who": %q, "k": %s}}}`, table, who, key)
	}
	update := func(who, key string) string {
		return fmt.Sprintf(`{"steps": [{"do": "update", "table": %q, "key": {"who": %q, "k": %s}, "row": {"found": true}}]}`, table, who, key)
	}
	if s.Calls = [][2]string{{outcome, once("WHO", v.Given)}, {outcome, update("WHO", v.Given)}}; v.Stored != "" {
		for _, who := range []string{"WHO", "FIRST"} {
			s.Calls = append(s.Calls, [2]string{"repeated", once(who, v.Respelled)}, [2]string{"done", update(who, v.Respelled)})
		}
	}
	return s
}

func readStories(t *testing.T) []story {
	var suite struct {
		Values, Keys []conformanceValue
		Stories      []story
	}
	text, err := os.ReadFile("testdata/conformance.yaml")
	if err == nil {
		err = yaml.Unmarshal(text, &suite)
	}
	if err != nil || len(suite.Values)*len(suite.Keys)*len(suite.Stories) == 0 {
		t.Fatalf("the suite lacks a part: %v", err)
	}
	stories := append(valueStories(suite.Values), suite.Stories...)
	for n, key := range suite.Keys {
		stories = append(stories, keyStory(n, key))
	}
	return stories
}

// tellStories does something for each story and client on a side. The replacer names the client.
func (all callerSet) tellStories(stories []story, side string, do func(*caller, story, *strings.Replacer)) {
	for _, c := range all {
		names := strings.NewReplacer("WHO", c.language+" on the "+side, "FIRST", c.language+" on the source")
		for _, s := range stories {
			if s.Query != "" && (s.Only == "" || s.Only == side) {
				do(c, s, names)
			}
		}
	}
}

func TestEachClientConformsOnEitherSideOfTwoShardsAndTwoRouters(t *testing.T) {
	needClients(t)
	stories := readStories(t)
	schema, mapping := "", "mapping:\n"
	for _, s := range stories {
		if schema += s.Schema + ";"; s.Mapping != "" {
			mapping += "  " + s.Mapping + "\n"
		}
	}
	m := prepare(t, setup{schema: schema, file: mapping, mongo: mongotest.Options{Shards: 2, CacheGiB: 0.25}})
	all := m.callers(m.installClients("caller"), m.cli.Gateways[0], m.pg.URL(pgtest.App), func() string { return m.target.AppURL })
	play := func(side string) {
		all.tellStories(stories, side, func(c *caller, s story, names *strings.Replacer) {
			for _, call := range s.Calls {
				c.send(names.Replace(call[1]))
				wanted := call[0]
				if wanted == "done" || wanted == "repeated" || wanted == "absent" {
					wanted += " on the " + side
				}
				c.want(fmt.Sprintf("on the %s, %s: %s", side, s.Name, call[1]), wanted)
			}
		})
	}
	play("source")
	m.start()
	m.cutover()
	play("target")
	m.rollback()
	for _, side := range []string{"source", "target"} {
		all.tellStories(stories, side, func(c *caller, s story, names *strings.Replacer) {
			if got := m.text(names.Replace(s.Query)); got != s.Rows {
				t.Errorf("%s on the %s, %s: the rows are %q, want %q", c.language, side, s.Name, got, s.Rows)
			}
		})
	}
}
