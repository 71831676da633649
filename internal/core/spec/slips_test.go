package spec_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/spec"
)

func TestPasswordWithABareAmpersandIsHiddenWhole(t *testing.T) {
	for url, want := range map[string]string{
		"postgres://h/d?password=head&tail":                      "postgres://h/d?password=xxxxx",
		"postgres://h/d?password=a&&b!=c&dGFpbA==&sslmode=allow": "postgres://h/d?password=xxxxx&sslmode=allow",
		"host=h password=head&tail user=u":                       "host=h password=xxxxx",
	} {
		if got := spec.Redact(url); got != want {
			t.Errorf("%s is shown as %s", url, got)
		}
	}
}

func parsed(file []byte) error {
	_, err := spec.Parse(file, func(string) (string, bool) { return "", false })
	return err
}

var builtInPair = spec.File{Name: "m", Source: spec.Endpoint{URL: "rowstore://h:1"}, Target: spec.Endpoint{URL: "docstore://h:2"}}

func TestMissingCommaMakesNoName(t *testing.T) {
	for rule, refused := range map[string]bool{
		"{columns: {c: {field: x as:string}}}": true, "{columns: {c: {field: x exclude:true}}}": true, "{collection: x every_version:true}": true,
		`{columns: {c: {field: "x as:string"}}}`: false, "{columns: {c: {field: alias:x}}}": false,
	} {
		err := parsed(fmt.Appendf(spec.Starter(builtInPair, nil, nil, nil), "mapping: {t: %s}", rule))
		if (err != nil) != refused || refused && !strings.Contains(err.Error(), "comma") {
			t.Errorf("%s gives %v", rule, err)
		}
	}
}

func TestStarterOfAHugeSchemaCanBeRead(t *testing.T) {
	var tables []*record.Table
	for i := range 900 {
		table := &record.Table{Name: fmt.Sprint("t", i), Key: []int{0}}
		for j := range 60 {
			table.Columns = append(table.Columns, record.Column{Name: fmt.Sprint("customer_attribute_", j), Type: record.Text, Native: "character varying(40)"})
		}
		tables = append(tables, table)
	}
	if err := parsed(spec.Starter(builtInPair, tables, nil, nil)); err != nil {
		t.Error(err)
	}
}
