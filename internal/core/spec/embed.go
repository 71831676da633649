package spec

import (
	"go.yaml.in/yaml/v3"

	"github.com/tidemark/tidemark/internal/core/mapping"
)

func (r *reader) embedRule(n *yaml.Node, path string) *mapping.EmbedRule {
	var rule mapping.EmbedRule
	r.fields(n, path, handlers{
		"in":       func(n *yaml.Node) { rule.In = r.text(n, path+".in") },
		"field":    func(n *yaml.Node) { rule.Field = r.text(n, path+".field") },
		"via":      func(n *yaml.Node) { rule.Via = r.text(n, path+".via") },
		"order_by": func(n *yaml.Node) { rule.OrderBy = r.list(n, path+".order_by") },
		"one":      func(n *yaml.Node) { rule.One = r.flag(n, path+".one") },
	}, "in")
	return &rule
}
