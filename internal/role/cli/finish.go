package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/tidemark/tidemark/internal/core/api"
)

const finality = "The target would stay live for good: replay to the source would stop, and there would be no rollback."

// TryFinish says what finish would make final, or fails as it would.
func (s Session) TryFinish(ctx context.Context, request api.FinishRequest) error {
	report, err := api.TryFinish.Do(ctx, s.Control, request)
	if err != nil {
		return err
	}
	return s.Done("Finishing would be accepted now. Nothing was changed.\n" + finality + remarks(report))
}

// ConfirmFinish fails unless finish would be accepted, and the operator then says yes.
func (s Session) ConfirmFinish(ctx context.Context, request api.FinishRequest, answers io.Reader) error {
	report, err := api.TryFinish.Do(ctx, s.Control, request)
	if err != nil {
		return err
	}
	fmt.Fprint(s.Err, printable(finality+remarks(report)), "\nType yes to finish: ")
	line := make(chan string, 1)
	go func() {
		answer, _ := bufio.NewReader(answers).ReadString('\n') // No answer is no.
		line <- answer
	}()
	select {
	case answer := <-line:
		if strings.EqualFold(strings.TrimSpace(answer), "yes") {
			return nil
		}
	case <-ctx.Done():
	}
	return errors.New("not finished; nothing was changed")
}

// Finish ends the migration with the target live.
func (s Session) Finish(ctx context.Context, request api.FinishRequest) error {
	report, err := api.Finish.Do(ctx, s.Control, request)
	if err != nil {
		return err
	}
	done := "Finished. The target is live, and the source stays closed."
	if report.SourceLeft {
		done = "Finished. The target is live. The source could not be cleaned up, so it still keeps its log; until the next start, the cluster does that if it comes back. " +
			"A sequence that no gateway has drawn from since the cutover needs the source, or a counter that you set as docs/application.md#numbers shows."
	}
	return s.Done(done + remarks(report))
}

func remarks(report api.FinishReport) (text string) {
	if len(report.Validated) > 0 {
		text += fmt.Sprintf("\nThe collections %q keep a validator. It keeps their checks, and stops a duplicate that a unique index would miss because it is written in another way.", report.Validated)
	}
	if len(report.Removed) > 0 {
		text += fmt.Sprintf("\nFinishing takes the fields %q from every document for good, since their columns were dropped.", report.Removed)
	}
	if len(report.Claimed) > 0 {
		text += fmt.Sprintf("\nThe tables %q keep their claims and receipts. Whoever gives one of their rows a unique value must go on claiming it, as the gateway does."+
			` Restore them with mongorestore 100.13 or later, or as "Backups" in docs/claims.md shows: 100.11 brings back none of their documents.`, report.Claimed)
	}
	if len(report.ClosedSequences) > 0 {
		text += fmt.Sprintf("\nFinishing closes the sequences %q on the source, and the gateways go on from counters on the target.", report.ClosedSequences)
	}
	if len(report.OpenSequences) > 0 {
		text += fmt.Sprintf("\nThe sequences %q stay open, since the source may need them, and a gateway needs the source to give their numbers. "+
			"Before you retire the source, draw once through a gateway from each that the application uses, and run finish again.", report.OpenSequences)
	}
	if len(report.ReaderGrants) > 0 {
		text += "\nThe source's readers keep only their own grants on its closed tables. To let them go on reading those stale rows, run this once the migration has finished:\n  " +
			strings.Join(report.ReaderGrants, ";\n  ") + ";"
	}
	for _, leftover := range report.Leftovers {
		text += "\n" + leftover
	}
	if len(report.Unchecked) > 0 {
		text += "\nNot checked:\n  - " + strings.Join(report.Unchecked, "\n  - ")
	}
	return text
}
