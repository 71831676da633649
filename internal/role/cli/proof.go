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
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/core/api"
)

// ErrForeignWrites fails a Verify that has found the sides equal, and has listed foreign writes.
var ErrForeignWrites = fmt.Errorf("%w: there are foreign writes", ErrShown)

// Verify brings the proof up to date and prints every mismatched key, holding
// one page of them at a time. It fails if there is any. If the file has a
// path, it also writes the JSON form there.
func (s Session) Verify(ctx context.Context, request api.VerifyRequest, file ReportFile) error {
	report, err := api.Verify.Do(ctx, s.Control, request)
	if refusal, refused := errors.AsType[*api.Refusal](err); refused {
		return s.listKnown(ctx, refusal)
	}
	if err == nil && file.Path != "" {
		err = s.saveProof(ctx, file, report)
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
	if err = cmp.Or(out.Flush(), err); err == nil && max(listed.DriftKeys, report.Drift, listed.orphans, wrongClaims(report.Claims)) > 0 {
		return ErrShown
	} else if err == nil && listed.foreignWrites > 0 {
		return ErrForeignWrites
	}
	return err
}

// listKnown lists the mismatches on record when the proof cannot be brought up
// to date, as under a halt, and fails with the reason.
func (s Session) listKnown(ctx context.Context, refusal *api.Refusal) error {
	if !s.hasAnyOnRecord(ctx) {
		return refusal
	}
	out := bufio.NewWriter(s.Out)
	if s.JSON {
		fmt.Fprint(out, "{")
		_, err := s.listJSON(ctx, out, alsoUnrecorded)
		err = endObject(out, cmp.Or[error](err, refusal))
		return cmp.Or(out.Flush(), err)
	}
	l, err := s.listText(ctx, out, alsoUnrecorded)
	fmt.Fprintf(out, "%s on record. There may be more.%s\n", human.Plural(l.DriftKeys, "mismatched key"), foreignAdvice(l))
	return errors.Join(refusal, err, out.Flush())
}

// hasAnyOnRecord also looks for a gap, which status does not count.
func (s Session) hasAnyOnRecord(ctx context.Context) bool {
	status, err := api.GetStatus.Do(ctx, s.Control, api.Nothing{})
	if err != nil || status.Drift+status.ForeignWrites > 0 {
		return err == nil
	}
	page, err := api.ForeignWrites.Do(ctx, s.Control, api.ForeignRequest{})
	return err == nil && len(page.Writes) > 0
}

func leftOutText(left api.LeftOut) string {
	columns := 0
	for _, names := range left.Columns {
		columns += len(names)
	}
	if len(left.Tables)+columns == 0 {
		return ""
	}
	return fmt.Sprintf("\nThe migration file leaves out %s and %s, which --json lists.", human.Plural(len(left.Tables), "table"), human.Plural(columns, "column"))
}

func ignoredText(left api.LeftOut) string {
	if len(left.Fields) == 0 {
		return ""
	}
	names := slices.Concat(slices.Collect(maps.Values(left.Fields))...)
	slices.Sort(names)
	return fmt.Sprintf("\nThe fields %q of %s are left out of the proof and of a rollback, by ignore_fields.", slices.Compact(names), human.Plural(len(left.Fields), "table"))
}

func foreignAdvice(l listing) string {
	if l.foreignWrites == 0 {
		return ""
	}
	return fmt.Sprintf("\n%s on record, made on a side that was not live. Make those that matter on the live side, then run: tidemark dismiss",
		human.Plural(l.foreignWrites, "foreign write"))
}

// saveProof leaves a whole report at the path, or what was there before.
func (s Session) saveProof(ctx context.Context, to ReportFile, report api.ProofReport) error {
	file, err := os.CreateTemp(filepath.Dir(to.Path), filepath.Base(to.Path)+".*")
	if err != nil {
		return fmt.Errorf("write the report: %w", err)
	}
	defer os.Remove(file.Name())
	out := bufio.NewWriter(file)
	if _, err = s.writeProofJSON(ctx, out, report); errors.Is(err, ErrShown) {
		err = errors.New("the list of mismatches broke off")
	}
	if err = errors.Join(err, out.Flush(), file.Sync(), file.Close()); err == nil {
		err = to.publish(file.Name())
	}
	if err != nil {
		return fmt.Errorf("write the report: %w", err)
	}
	return nil
}

func (s Session) writeProofText(ctx context.Context, out io.Writer, report api.ProofReport) (listing, error) {
	l, err := s.listText(ctx, out, onRecord)
	if err == nil {
		l.orphans, err = s.eachOrphan(ctx, func(o api.Orphan) error {
			_, err := fmt.Fprintln(out, printable(fmt.Sprintf("%-9s  %s  %s  %s", "orphan", o.Table, o.Key, o.Detail)))
			return err
		})
	}
	if err != nil {
		return l, err
	}
	var rows int64
	for _, table := range report.Tables {
		rows += table.Rows
	}
	verdict := "No mismatches."
	if drift := cmp.Or(l.DriftKeys, report.Drift); drift > 0 {
		verdict = fmt.Sprintf("%s. Copy them again from the %s with: tidemark repair", human.Plural(drift, "mismatched key"), report.Live)
	}
	if l.refused {
		verdict += fmt.Sprintf("\nRepair cannot mend a value that is refused for the reason shown: correct or delete it on the %s. On MongoDB there is also: tidemark set-aside", report.Live)
	}
	if l.orphans > 0 {
		verdict += fmt.Sprintf("\nA rollback is blocked by %s. On the %s, write what they refer to, or change or delete them. There is also: tidemark set-aside", human.Plural(l.orphans, "orphan"), report.Live)
	}
	verdict += listClaims(out, report.Claims) + foreignAdvice(l) + leftOutText(report.LeftOut) + ignoredText(report.LeftOut) + totalsText(report)
	for _, finding := range report.Damage {
		verdict += fmt.Sprintf("\nAt %s, %v. %s", finding.Time.Format(time.RFC3339), finding, strings.Join(finding.Keys, " "))
	}
	for _, wrong := range report.WrongVersions {
		verdict += "\n" + printable(fmt.Sprintf("At %s, %v.", wrong.Time.Format(time.RFC3339), wrong))
	}
	_, err = fmt.Fprintf(out, "The proof covers a sweep of %s in %s, and every change since.\n%s\n",
		human.Plural(rows, "row"), human.Plural(len(report.Tables), "table"), verdict)
	return l, err
}

func (s Session) writeProofJSON(ctx context.Context, out io.Writer, report api.ProofReport) (listing, error) {
	head, err := json.Marshal(report)
	if err != nil {
		return listing{}, err
	}
	fmt.Fprintf(out, "%s,", bytes.TrimSuffix(head, []byte("}")))
	l, err := s.listJSON(ctx, out, onRecord)
	if err == nil {
		items := jsonItems{out: out}
		fmt.Fprint(out, `,"orphans":[`)
		l.orphans, err = s.eachOrphan(ctx, func(o api.Orphan) error { return items.write(o) })
		fmt.Fprint(out, "]")
	}
	return l, endObject(out, err)
}

func (s Session) eachOrphan(ctx context.Context, visit func(api.Orphan) error) (count int64, err error) {
	for {
		page, err := api.Orphans.Do(ctx, s.Control, int(count))
		if err != nil {
			return count, fmt.Errorf("the list of orphans is incomplete: %w", err)
		}
		for _, orphan := range page {
			err = cmp.Or(err, visit(orphan))
		}
		if count += int64(len(page)); err != nil || len(page) == 0 {
			return count, err
		}
	}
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
	if report.Kept > 0 {
		text += fmt.Sprintf("\nKept %s that differed. List them with: tidemark kept", human.Plural(report.Kept, "row"))
	}
	if report.MendedClaims > 0 {
		text += fmt.Sprintf("\nMended %s.", human.Plural(report.MendedClaims, "claim"))
	}
	if report.WrongClaims > 0 {
		text += fmt.Sprintf("\n%s left. %s", human.Plural(report.WrongClaims, "wrong claim"), duplicatesAdvice)
	}
	return s.printVerdict(report, text, report.Drift == 0 && report.WrongClaims == 0)
}
