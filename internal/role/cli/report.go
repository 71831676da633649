package cli

import (
	"crypto"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/base/signature"
	"github.com/tidemark/tidemark/internal/core/api"
)

// ReportFile is where a report goes, and who signs it, if anyone.
type ReportFile struct {
	Path   string
	Signer crypto.Signer
}

// publish gives a whole report its name. The signature comes last, so that a failure leaves none that fits.
func (f ReportFile) publish(written string) (err error) {
	var signed []byte
	if f.Signer != nil {
		if signed, err = signature.Sign(f.Signer, written); err != nil {
			return err
		}
	}
	if err = os.Rename(written, f.Path); err != nil || signed == nil {
		return err
	}
	return os.WriteFile(f.Path+signature.Suffix, signed, 0o600)
}

// totalsText has the tables with sums, and those whose totals differ.
func totalsText(report api.ProofReport) (text string) {
	equal := 0
	for _, t := range report.Totals {
		if t.Equal {
			equal++
		}
		if !t.Equal || len(t.Source.Sums) > 0 {
			text += fmt.Sprintf("\n  %s: %s on the source, %s on the target", t.Table, human.Plural(t.Source.Rows, "row"), human.Count(t.Target.Rows))
		}
		for _, column := range slices.Sorted(maps.Keys(t.Source.Sums)) {
			text += fmt.Sprintf("; %s adds up to %s and %s", column, t.Source.Sums[column], t.Target.Sums[column])
		}
	}
	for _, p := range report.Unsummed {
		text += "\n  " + p.Text
	}
	if len(report.Totals) == 0 {
		return ""
	}
	return printable(fmt.Sprintf("\nThe totals agree for %d of %s. Those of a table that was written meanwhile need not.%s", equal, human.Plural(len(report.Totals), "table"), text))
}
