package spec_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/spec"
)

func TestTablesOverrideTheSettingsOfAll(t *testing.T) {
	parsed, err := spec.Parse([]byte(minimal+`mapping:
  a: {omit_nulls: false, ignore_fields: []}
  "*": {omit_nulls: true, key_fields: true, ignore_fields: [__v]}
  b: {key_fields: false, ignore_fields: [x]}
  c: {collection: other}`), env)
	if err != nil {
		t.Fatal(err)
	}
	var file spec.File
	if stored, _ := json.Marshal(parsed); json.Unmarshal(stored, &file) != nil {
		t.Fatalf("the file is stored as %s", stored)
	}
	var tables []*record.Table
	for _, name := range []string{"a", "b", "c", "d"} {
		tables = append(tables, &record.Table{Name: name, Key: []int{0}, Columns: []record.Column{{Name: "id", Type: record.Int64}}})
	}
	tables, problems := file.Mapping.Map(nil, tables)
	for i, want := range []string{"false [id] []", "true [] [x]", "true [id] [__v]", "true [id] [__v]"} {
		if got := fmt.Sprint(tables[i].OmitNulls, tables[i].Columns[0].Field, tables[i].Ignored); got != want || len(problems) > 0 {
			t.Errorf("table %s has %s, want %s; problems: %v", tables[i].Name, got, want, problems)
		}
	}
	for lines, want := range map[string]string{"  *: {omit_nulls: true}": "line 5: the name * needs quotes", `  "*": {collection: c}`: "takes no collection"} {
		if _, err := spec.Parse([]byte(minimal+"mapping:\n"+lines), env); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s gives %v, want %q", lines, err, want)
		}
	}
}
