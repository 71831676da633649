package models

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/core/mapping"
)

// Printers has, by its name, each form in which models can be printed.
var Printers = map[string]func(Models) string{"typescript": typeScript, "python": python, "json-schema": jsonSchema}

const heading = "Made by `tidemark models`. Make it again after a change to the tables."

// spelling is a kind's type in TypeScript and Python, and its BSON type.
type spelling struct{ typeScript, python, bson string }

var spellings = map[mapping.Kind]spelling{
	mapping.KindString:  {"string", "str", "string"},
	mapping.KindBool:    {"boolean", "bool", "bool"},
	mapping.KindInt:     {"number", "int", "int"},
	mapping.KindLong:    {"number | bigint | bson.Long", "int", "long"},
	mapping.KindMicros:  {"number | bigint | bson.Long", "int", "long"},
	mapping.KindDouble:  {"number", "float", "double"},
	mapping.KindDecimal: {"bson.Decimal128", "bson.Decimal128", "decimal"},
	mapping.KindBinary:  {"bson.Binary", "bytes", "binData"},
	mapping.KindUUID:    {"bson.UUID", "uuid.UUID | bson.Binary", "binData"},
	mapping.KindDate:    {"Date", "datetime.datetime", "date"},
	mapping.KindJSON:    {"unknown", "typing.Any", ""},
	mapping.KindArray:   {bson: "array"},
	mapping.KindObject:  {bson: "object"},
}

// literal returns JSON, whose strings TypeScript and Python read too.
func literal(v any, indent string) string {
	text, _ := json.Marshal(v) // Plain data cannot fail.
	if indent != "" {
		text, _ = json.MarshalIndent(v, "", indent)
	}
	return string(text)
}

func labels(s mapping.Shape, separator string) string {
	quoted := make([]string, len(s.Labels))
	for i, label := range s.Labels {
		quoted[i] = literal(label, "")
	}
	return strings.Join(quoted, separator)
}

var word = regexp.MustCompile(`[A-Za-z0-9]+`)

// names gives types names that differ from each other, and from those of the language.
type names map[string]bool

func (n names) of(text string) string {
	var stem strings.Builder
	for _, w := range word.FindAllString(text, -1) {
		if stem.Len() == 0 && w[0] <= '9' {
			stem.WriteString("The")
		}
		stem.WriteString(strings.ToUpper(w[:1]) + w[1:])
	}
	name := stem.String() + "Document"
	for i := 2; n[name]; i++ {
		name = fmt.Sprint(stem.String(), "Document", i)
	}
	n[name] = true
	return name
}

func typeScript(m Models) string {
	var out strings.Builder
	taken := names{}
	for _, s := range m.documents {
		fmt.Fprintf(&out, "export interface %s %s\n\n", taken.of(s.Name), typeScriptOf(s, ""))
	}
	head := "// " + heading + "\n"
	if strings.Contains(out.String(), "bson.") {
		head += "import type * as bson from \"mongodb\";\n"
	}
	return fmt.Sprintf("%s\n%sexport const models = %s;\n", head, out.String(), literal(m, "  "))
}

func typeScriptOf(s mapping.Shape, indent string) string {
	text := spellings[s.Kind].typeScript
	switch {
	case s.Kind == mapping.KindObject:
		lines := []string{"{"}
		for _, f := range s.Fields {
			lines = append(lines, fmt.Sprintf("%s  %s%s: %s;", indent, literal(f.Name, ""), map[bool]string{true: "?"}[f.Optional], typeScriptOf(f, indent+"  ")))
		}
		text = strings.Join(append(lines, indent+"}"), "\n")
	case s.Element != nil:
		text = "Array<" + typeScriptOf(*s.Element, indent) + ">"
	case len(s.Labels) > 0:
		text = labels(s, " | ")
	}
	if s.Or != nil {
		text += " | " + typeScriptOf(*s.Or, indent)
	}
	if s.Nullable {
		text += " | null"
	}
	return text
}

// pythonTypes has the definitions so far, each after those that it uses.
type pythonTypes struct {
	strings.Builder
	taken names
}

func python(m Models) string {
	types := &pythonTypes{taken: names{}}
	for _, s := range m.documents {
		types.of(s, s.Name)
	}
	imports := slices.DeleteFunc([]string{"datetime", "json", "typing", "uuid", "bson"}, func(module string) bool {
		return module != "json" && module != "typing" && !strings.Contains(types.String(), module+".")
	})
	return fmt.Sprintf("# %s\nimport %s\n\n%sMODELS: typing.Any = json.loads(%s)\n", heading, strings.Join(imports, "\nimport "), types.String(), literal(literal(m, ""), ""))
}

func (p *pythonTypes) of(s mapping.Shape, path string) string {
	text := spellings[s.Kind].python
	switch {
	case s.Kind == mapping.KindObject:
		var fields strings.Builder
		text = p.taken.of(path)
		for _, f := range s.Fields {
			inner := p.of(f, path+" "+f.Name)
			if f.Optional {
				inner = "typing.NotRequired[" + inner + "]"
			}
			fmt.Fprintf(&fields, "    %s: %s,\n", literal(f.Name, ""), inner)
		}
		fmt.Fprintf(p, "%s = typing.TypedDict(%[1]q, {\n%s})\n\n", text, fields.String())
	case s.Element != nil:
		text = "list[" + p.of(*s.Element, path) + "]"
	case len(s.Labels) > 0:
		text = "typing.Literal[" + labels(s, ", ") + "]"
	}
	if s.Or != nil {
		text += " | " + p.of(*s.Or, path)
	}
	if s.Nullable {
		text += " | None"
	}
	return text
}

func jsonSchema(m Models) string {
	definitions := map[string]any{}
	for _, s := range m.documents {
		definitions[s.Name] = jsonSchemaOf(s)
	}
	return literal(map[string]any{"$comment": heading, "$defs": definitions, "x-tidemark": m}, "  ") + "\n"
}

// jsonSchemaOf is in MongoDB's dialect, since JSON's own types cannot tell a long from a decimal.
func jsonSchemaOf(s mapping.Shape) map[string]any {
	if other := s.Or; other != nil {
		s.Or = nil
		return map[string]any{"anyOf": []any{jsonSchemaOf(s), jsonSchemaOf(*other)}}
	}
	schema := map[string]any{}
	if typ := spellings[s.Kind].bson; typ != "" && s.Nullable {
		schema["bsonType"] = []string{typ, "null"}
	} else if typ != "" {
		schema["bsonType"] = typ
	}
	var values []any
	for _, label := range s.Labels {
		values = append(values, label)
	}
	if values != nil && s.Nullable {
		schema["enum"] = append(values, nil)
	} else if values != nil {
		schema["enum"] = values
	}
	if s.Element != nil {
		schema["items"] = jsonSchemaOf(*s.Element)
	}
	properties, required := map[string]any{}, []string(nil)
	for _, f := range s.Fields {
		if properties[f.Name] = jsonSchemaOf(f); !f.Optional {
			required = append(required, f.Name)
		}
	}
	if len(properties) > 0 {
		schema["properties"] = properties
	}
	if required != nil {
		schema["required"] = required
	}
	return schema
}
