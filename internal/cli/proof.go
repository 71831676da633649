package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/api"
	"github.com/tidemark/tidemark/internal/human"
	"github.com/tidemark/tidemark/internal/plan"
)

// Verify brings the proof up to date and prints every mismatched key, holding
// one page of them at a time. It fails if there is any. With a reportPath, it
// also writes the JSON form there.
func (s Session) Verify(ctx context.Context, full bool, reportPath string) error {
	report, err := api.Verify.Do(ctx, s.Control, api.VerifyRequest{Full: full})
	if refusal, refused := errors.AsType[*api.Refusal](err); refused {
		return s.listKnown(ctx, refusal)
	}
	if err == nil && reportPath != "" {
		err = s.saveProof(ctx, reportPath, report)
	}
	if err != nil {
		return err
	}
	out := bufio.NewWriter(s.Out)
	write := s.writeProofText
	if s.JSON {
		write = s.writeProofJSON
	}
	listed, err := write(ctx, out, report)
	if err = cmp.Or(out.Flush(), err); err == nil && max(listed, report.Drift) > 0 {
		return ErrShown
	}
	return err
}

// listKnown lists the mismatches on record when the proof cannot be brought up
// to date, as under a halt, and fails with the reason.
func (s Session) listKnown(ctx context.Context, refusal *api.Refusal) error {
	if status, err := api.GetStatus.Do(ctx, s.Control, api.Nothing{}); err != nil || status.Drift == 0 {
		return refusal
	}
	out := bufio.NewWriter(s.Out)
	if s.JSON {
		_, err := s.writeMismatchesJSON(ctx, out, []byte("{"), refusal)
		return cmp.Or(out.Flush(), err)
	}
	listed, err := s.eachMismatch(ctx, func(_ int64, m api.Mismatch) error { return writeMismatch(out, m) })
	fmt.Fprintf(out, "%s on record. There may be more.\n", human.Plural(listed, "mismatched key"))
	return errors.Join(refusal, err, out.Flush())
}

func writeMismatch(out io.Writer, m api.Mismatch) error {
	_, err := fmt.Fprintln(out, printable(strings.TrimSpace(fmt.Sprintf("%-9s  %s  %s  %s", m.Kind, m.Table, m.Key, m.Detail))))
	return err
}

// saveProof leaves a whole report at path, or what was there before.
func (s Session) saveProof(ctx context.Context, path string, report api.ProofReport) error {
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*")
	if err != nil {
		return fmt.Errorf("write the report: %w", err)
	}
	defer os.Remove(file.Name())
	out := bufio.NewWriter(file)
	if _, err = s.writeProofJSON(ctx, out, report); errors.Is(err, ErrShown) {
		err = errors.New("the list of mismatches broke off")
	}
	if err = errors.Join(err, out.Flush(), file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return fmt.Errorf("write the report: %w", err)
	}
	return nil
}

func (s Session) eachMismatch(ctx context.Context, visit func(index int64, m api.Mismatch) error) (listed int64, err error) {
	for request := (api.MismatchesRequest{}); ; {
		page, err := api.Mismatches.Do(ctx, s.Control, request)
		if err != nil {
			return listed, fmt.Errorf("the list of mismatches is incomplete: %w", err)
		}
		for _, mismatch := range page.Mismatches {
			if err := visit(listed, mismatch); err != nil {
				return listed, err
			}
			listed++
		}
		if request.After = page.Next; len(page.Next) == 0 {
			return listed, nil
		}
	}
}

func (s Session) writeProofText(ctx context.Context, out io.Writer, report api.ProofReport) (int64, error) {
	refused := false
	listed, err := s.eachMismatch(ctx, func(_ int64, m api.Mismatch) error {
		refused = refused || m.Detail != "" && m.Kind != plan.Extra
		return writeMismatch(out, m)
	})
	if err != nil {
		return listed, err
	}
	var rows int64
	for _, table := range report.Tables {
		rows += table.Rows
	}
	verdict := "No mismatches."
	if drift := cmp.Or(listed, report.Drift); drift > 0 {
		verdict = fmt.Sprintf("%s. Copy them again from the %s with: tidemark repair", human.Plural(drift, "mismatched key"), report.Live)
	}
	if refused {
		verdict += fmt.Sprintf("\nRepair cannot mend a value that is refused for the reason shown: correct or delete it on the %s.", report.Live)
	}
	for _, finding := range report.Damage {
		verdict += fmt.Sprintf("\nAt %s, %v. %s", finding.Time.Format(time.RFC3339), finding, strings.Join(finding.Keys, " "))
	}
	for _, wrong := range report.WrongVersions {
		verdict += "\n" + printable(fmt.Sprintf("At %s, %v.", wrong.Time.Format(time.RFC3339), wrong))
	}
	_, err = fmt.Fprintf(out, "The proof covers a sweep of %s in %s, and every change since.\n%s\n",
		human.Plural(rows, "row"), human.Plural(len(report.Tables), "table"), verdict)
	return listed, err
}

func (s Session) writeProofJSON(ctx context.Context, out io.Writer, report api.ProofReport) (int64, error) {
	head, err := json.Marshal(report)
	if err != nil {
		return 0, err
	}
	return s.writeMismatchesJSON(ctx, out, append(bytes.TrimSuffix(head, []byte("}")), ','), nil)
}

// writeMismatchesJSON ends an object with the mismatches. If they break off, or
// a failure is given, the object is still whole, and has an error.
func (s Session) writeMismatchesJSON(ctx context.Context, out io.Writer, head []byte, failure error) (int64, error) {
	fmt.Fprintf(out, `%s"mismatches":[`, head)
	listed, err := s.eachMismatch(ctx, func(index int64, m api.Mismatch) error {
		text, err := json.Marshal(m)
		if err == nil {
			_, err = fmt.Fprintf(out, "%s%s", ","[:min(index, 1)], text)
		}
		return err
	})
	if err = cmp.Or(err, failure); err != nil {
		text, _ := json.Marshal(refusalOf(err)) // Strings cannot fail.
		fmt.Fprintf(out, "],\"error\":%s}\n", text)
		return listed, ErrShown
	}
	fmt.Fprintln(out, "]}")
	return listed, nil
}

// Repair copies every mismatched key again, and fails if any still differs.
func (s Session) Repair(ctx context.Context, request api.RepairRequest) error {
	report, err := api.Repair.Do(ctx, s.Control, request)
	if err != nil {
		return err
	}
	text := fmt.Sprintf("Copied %s again. No mismatches remain.", human.Plural(report.Tried, "key"))
	if report.AcceptedNodes > 0 {
		text = fmt.Sprintf("Accepted the loss on %s. Rows that were not written again now read as absent.", human.Plural(report.AcceptedNodes, "node"))
	} else if report.Drift > 0 {
		text = fmt.Sprintf("Copied %s again. Still mismatched: %s. See why with: tidemark verify", human.Plural(report.Tried, "key"), human.Count(report.Drift))
	}
	return s.printVerdict(report, text, report.Drift == 0)
}
