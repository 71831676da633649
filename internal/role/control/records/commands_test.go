package records_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/control/kv/memkv"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/records"
)

func TestHistoryHasEachCommandOnceAndInItsPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := records.New(new(memkv.Store), memkv.NoSeal{})
		for _, step := range []struct{ command, event string }{{event: "first"}, {"a cutover", "switched"}, {command: "a cutover"}, {}, {command: "b cutover"}, {event: "last"}} {
			time.Sleep(time.Second)
			err := r.NoteCommand(api.WithCommand(t.Context(), step.command))
			if err == nil && step.event != "" {
				_, err = r.Apply(t.Context(), migration.Noted{Text: step.event})
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		events, err := r.HistoryWithCommands(t.Context(), 10)
		var texts []string
		for _, event := range events {
			texts = append(texts, event.Text)
		}
		if err != nil || fmt.Sprint(texts) != "[last ran `cutover` switched ran `cutover` first]" {
			t.Errorf("the history is %q (%v)", texts, err)
		}
	})
}
