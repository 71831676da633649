package private

import (
	"errors"
	"fmt"
	"testing"
)

func TestEveryWrappedErrorsDataIsWithheld(t *testing.T) {
	err := fmt.Errorf("try: %w", errors.Join(Errorf("table %s at %s", "a", Data("[1]")), errors.New("plain"), Errorf("row %s", Data("[2]"))))
	if got, want := err.Error(), "try: table a at [1]\nplain\nrow [2]"; got != want {
		t.Errorf("the operator sees %q, want %q", got, want)
	}
	if got, want := Withhold(err), "try: table a at [withheld]\nplain\nrow [withheld]"; got != want {
		t.Errorf("a log gets %q, want %q", got, want)
	}
}
