package models

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

func example(t *testing.T) Models {
	entries := &record.Table{Name: "2 entries", Key: []int{1, 0}, Columns: []record.Column{
		{Name: "seq", Type: record.Int32, NotNull: true},
		{Name: "account", Type: record.Int64, NotNull: true},
		{Name: "at", Type: record.Timestamp, NotNull: true},
		{Name: "kind", Type: record.Literal, Labels: []string{"in", `"out"`}},
		{Name: "tags", Type: record.Array, Element: record.Text},
		{Name: "tries", Type: record.Int64, NotNull: true, Default: record.NewRow(record.IntValue(3))},
	}}
	alike := &record.Table{Name: "2_entries", Key: []int{0}, Columns: []record.Column{{Name: "id", Type: record.Int64, NotNull: true}, {Name: "code", Type: record.Int64}}}
	alike.Indexes = []record.Index{{Name: "positive", Unique: true, Columns: []int{1}, Where: record.Condition{{{Column: 1, Operator: record.Above, Values: [][]byte{record.IntValue(0).Bytes}}}}}}
	tables, problems := mapping.Apply([]*record.Table{entries, alike}, mapping.Rules{"2_entries": {Claims: true}})
	if len(problems) > 0 {
		t.Fatal(problems)
	}
	m, err := Of(tables, map[string]side.Filling{"2 entries": {Defaults: map[string]side.Default{
		"seq": {Kind: side.DefaultNumber, Sequence: "s"}, "tries": {Kind: side.DefaultOther, Constant: record.NewRow(record.IntValue(3))},
	}}}, false)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func TestEachLanguageGetsTheDocumentsTypes(t *testing.T) {
	for language, wanted := range map[string][]string{
		"typescript": {
			"interface The2EntriesDocument {", "interface The2EntriesDocument2 {", `"at": Date;`, `"at__us"?: number | bigint | bson.Long | null;`,
			`"kind"?: "in" | "\"out\"" | null;`, `"tags"?: Array<string | null> | null;`, "\"_id\": {\n    \"account\"",
		},
		"python": {
			"import datetime\nimport json\nimport typing\n\nThe2EntriesIdDocument = ", `"_id": The2EntriesIdDocument,`, `"tries": int,`,
			`"kind": typing.NotRequired[typing.Literal["in", "\"out\""] | None],`,
		},
		"json-schema": {`"required":["_id","at","tries"]`, `"kind":{"bsonType":["string","null"],"enum":["in","\"out\"",null]}`},
	} {
		text := Printers[language](example(t))
		if language == "json-schema" {
			text = literal(json.RawMessage(text), "")
		}
		for _, want := range wanted {
			if !strings.Contains(text, want) {
				t.Errorf("%s lacks %s:\n%s", language, want, text)
			}
		}
	}
}

func TestModelsSayHowToWriteARow(t *testing.T) {
	m := example(t)
	columns := m.Tables["2 entries"].Columns
	if got := literal([]Column{columns[0], columns[1], columns[5]}, ""); got != `[{"name":"account","key":true,"field":"_id.account","kind":"long","type":"int64","notNull":true},`+
		`{"name":"seq","key":true,"field":"_id.seq","kind":"int","type":"int32","notNull":true,"default":"number","sequence":"s"},`+
		`{"name":"tries","field":"tries","kind":"long","type":"int64","notNull":true,"constant":"{\"tries\":{\"$numberLong\":\"3\"}}"}]` {
		t.Errorf("got %s", got)
	}
	if why := m.Tables["2_entries"].Unwritable; !strings.Contains(why, "positive") {
		t.Errorf("a claim with a comparison gives %q", why)
	}
}
