package spec

import (
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/tidemark/tidemark/internal/core/mapping"
)

// collections reads the names of those that only the target has.
func (r *reader) collections(n *yaml.Node, role string) []string {
	if role != "target" {
		r.fail(n, "only the target takes collections")
	}
	names := r.list(n, role+".collections")
	for _, name := range names {
		if strings.ContainsAny(name, "$*\x00") || strings.HasPrefix(name, "system.") || strings.HasPrefix(name, mapping.ReservedPrefix) {
			r.fail(n, "target.collections takes the plain names of the application's collections, and %q is none", name)
		}
	}
	return names
}
