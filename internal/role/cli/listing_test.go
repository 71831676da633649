package cli

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
)

func TestDismissPrintsControlCharactersAsJSONHasThem(t *testing.T) {
	write := plan.ForeignWrite{Table: "t", Key: []byte("[\"\u007f\"]"), Values: []byte("{\"note\":\"O\u0092Brien\"}")}
	s, out := session(false, api.MismatchPage{}, api.ForeignPage{Writes: []plan.ForeignWrite{write}}, api.ForeignPage{})
	if err := s.Dismiss(t.Context()); err != nil || !strings.Contains(out.String(), `["\u007f"]`) || !strings.Contains(out.String(), `"O\u0092Brien"`) {
		t.Errorf("got %v and %s", err, out)
	}
}
