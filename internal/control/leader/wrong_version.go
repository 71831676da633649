package leader

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/api"
	"github.com/tidemark/tidemark/internal/control/records"
	"github.com/tidemark/tidemark/internal/plan"
)

// recordWrongVersions puts a lane's findings in the state and the history.
func (l *Leader) recordWrongVersions(ctx context.Context, found []plan.WrongVersion) error {
	now, err := l.running(ctx)
	if err != nil {
		return err
	}
	return l.change(ctx, now, func(e *records.Edit) error {
		var texts []string
		for _, wrong := range found {
			if wrong.Time = time.Now().UTC(); e.AddWrongVersion(wrong) {
				texts = append(texts, wrong.String())
			}
		}
		if len(texts) == 0 {
			return records.ErrNoChange
		} else if len(texts) > namedKeys {
			texts = append(texts[:namedKeys], fmt.Sprintf("and %d more", len(texts)-namedKeys))
		}
		e.Event = api.Event{By: "the proof", Text: strings.Join(texts, "; ")}
		return nil
	})
}
