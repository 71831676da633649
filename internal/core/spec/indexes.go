package spec

import (
	"fmt"

	"go.yaml.in/yaml/v3"

	"github.com/tidemark/tidemark/internal/core/mapping"
)

func (r *reader) indexRules(n *yaml.Node, path string) (rules []mapping.IndexRule) {
	if n.Kind != yaml.SequenceNode {
		if !isNull(n) {
			r.fail(n, "%s must be a list, such as [{keys: [a, b]}]", path)
		}
		return nil
	}
	for i, item := range n.Content {
		var rule mapping.IndexRule
		path := fmt.Sprintf("item %d of %s", i+1, path)
		r.fields(resolve(item), path, handlers{
			"keys":   func(n *yaml.Node) { rule.Keys = r.filledList(n, "keys of "+path, "name the index's fields") },
			"unique": func(n *yaml.Node) { rule.Unique = r.flag(n, "unique of "+path) },
			"where":  func(n *yaml.Node) { rule.Where = r.indexCondition(n, "where of "+path) },
		}, "keys")
		rules = append(rules, rule)
	}
	return rules
}

func (r *reader) indexCondition(n *yaml.Node, path string) map[string][]string {
	where := map[string][]string{}
	for key, value := range r.entries(n, path) {
		switch field := Redact(key.Value) + " in " + path; {
		case isNull(value):
			where[key.Value] = nil
		case value.Kind == yaml.SequenceNode:
			where[key.Value] = r.filledList(value, field, "give it null, a value or a list of values")
		case value.Kind == yaml.ScalarNode:
			where[key.Value] = []string{r.text(value, field)}
		default:
			r.fail(value, "%s must be null, a value or a list of values", field)
		}
	}
	return where
}
