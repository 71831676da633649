package record

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"sync"
)

// ErrReworded reports a literal that PostgreSQL may take, and would then store in other words.
var ErrReworded = errors.New("only PostgreSQL reads other forms")

// Printed is how PostgreSQL prints a type: as Like matches whole, and with nothing in it that Unlike matches.
// That takes all that it prints, and little else that it reads. Go and MongoDB read the patterns alike.
type Printed struct {
	Like, Unlike, Example string
	// Holds, if set, judges what matches. No pattern can, so MongoDB does not.
	Holds func(text string) bool
	// Reworded makes the refusal an ErrReworded.
	Reworded bool
}

// PrintedAs returns the form of a Literal column's values, for the types whose form is known.
func (c *Column) PrintedAs() (_ Printed, known bool) {
	const sixty = `:[0-5]\d`
	d := c.declared()
	if c.Type != Literal {
		return Printed{}, false
	}
	clock := func(hours string) string {
		digits := 6
		if d.sized {
			digits = d.size
		}
		if digits == 0 {
			return hours + sixty + sixty
		}
		return fmt.Sprintf(`%s%s%[2]s(\.\d{0,%d}[1-9])?`, hours, sixty, digits-1)
	}
	timeOfDay := func() string { return `(` + clock(`([01]\d|2[0-3])`) + `|24:00:00)` }
	switch name := d.head + d.tail; {
	case name == "macaddr":
		return Printed{Like: `([0-9a-f]{2}:){5}[0-9a-f]{2}`, Example: "08:00:2b:01:02:03"}, true
	case name == "macaddr8":
		return Printed{Like: `([0-9a-f]{2}:){7}[0-9a-f]{2}`, Example: "08:00:2b:01:02:03:04:05"}, true
	case name == "inet":
		return printedAddress(`(/(3[01]|[12]?\d))?`, `(/(12[0-7]|1[01]\d|\d?\d))?`, "10.0.0.1"), true
	case name == "cidr":
		form := printedAddress(`/(3[0-2]|[12]?\d)`, `/(12[0-8]|1[01]\d|\d?\d)`, "10.0.0.0/8")
		form.Holds = isNetwork
		return form, true
	case name == `"char"`:
		return Printed{Like: `[\x01-\x7f]?|\\[23][0-7][0-7]`, Example: "a"}, true
	case name == "oid":
		return printedUnsigned(32), true
	case name == "xid8":
		return printedUnsigned(64), true
	case name == "pg_lsn":
		return Printed{Like: `(0|[1-9A-F][0-9A-F]{0,7})/(0|[1-9A-F][0-9A-F]{0,7})`, Example: "16/B374D848"}, true
	case printedRanges[name].Like != "":
		return printedRanges[name], true
	case name == "time without time zone":
		return Printed{Like: timeOfDay(), Example: "09:30:00"}, true
	case name == "time with time zone":
		return Printed{Like: timeOfDay() + `[+-](0\d|1[0-5])(` + sixty + `){0,2}`, Unlike: `[+-][\d:]*:00$|-00$`, Example: "09:30:00+02"}, true
	case name == "interval" || strings.HasPrefix(name, "interval "):
		return Printed{
			Like: intervalUpTo(name[strings.LastIndexByte(name, ' ')+1:], clock) + `|00:00:00|-?infinity`,
			// Only 1 takes the singular. A plus stands just after a negative part. Years and months have one sign.
			Unlike: `^$| $|^\+|(^|[ +])1 [a-z]+s\b|(-1|\d\d|[02-9]) (year|mon|day)\b|-\d+ [a-z]+ \d|(^|[ +])\d+ [a-z]+ \+|` +
				`[ +-]00:00:00$|^\d+ years? -\d+ mon`,
			Example: "1 day 02:00:00", Holds: intervalFits,
		}, true
	case name == "bit" && d.sized:
		return printedBits(d.size, d.size), true
	case name == "bit varying" && d.sized:
		return printedBits(0, d.size), true
	case name == "bit varying":
		return Printed{Like: `[01]*`, Example: "101"}, true
	}
	return Printed{}, false
}

func printedUnsigned(bits int) Printed {
	return Printed{Like: `0|[1-9]\d*`, Example: "16384", Holds: func(text string) bool {
		_, err := strconv.ParseUint(text, 10, bits)
		return err == nil
	}}
}

// intervalFits reports whether a printed interval's months and days fit in 32 bits each, and its microseconds in 64.
func intervalFits(text string) bool {
	var months, count int64
	for word := range strings.FieldsSeq(text) {
		var err error
		switch strings.TrimSuffix(word, "s") {
		case "year":
			months += 12 * count
		case "mon":
			months += count
		case "day", "infinity", "-infinity":
		default:
			if strings.Contains(word, ":") {
				return months == int64(int32(months)) && clockFits(word)
			}
			count, err = strconv.ParseInt(word, 10, 32)
		}
		if err != nil {
			return false
		}
	}
	return months == int64(int32(months))
}

func clockFits(text string) bool {
	whole, fraction, _ := strings.Cut(text, ".")
	parts := strings.Split(strings.TrimLeft(whole, "+-"), ":")
	var seconds uint64
	for _, part := range parts {
		n, err := strconv.ParseUint(part, 10, 32)
		if seconds = 60*seconds + n; err != nil {
			return false
		}
	}
	sign := strings.TrimRight(whole, "0123456789:")
	_, err := strconv.ParseInt(sign+strconv.FormatUint(seconds, 10)+(fraction + "000000")[:6], 10, 64)
	return err == nil
}

// intervalUpTo matches an interval whose column keeps no field after the last.
func intervalUpTo(last string, clock func(hours string) string) string {
	const years, months, days = `(-?[1-9]\d* years?( |$))?`, `(-?([1-9]|1[01]) mons?( |$))?`, `([+-]?[1-9]\d* days?( |$))?`
	const hours = `[+-]?(0\d|[1-9]\d+)`
	switch last {
	case "year":
		return years
	case "month":
		return years + months
	case "day":
		return years + months + days
	case "hour":
		return years + months + days + `(` + hours + `:00:00)?`
	case "minute":
		return years + months + days + `(` + hours + `:[0-5]\d:00)?`
	}
	return years + months + days + `(` + clock(hours) + `)?`
}

func printedBits(least, most int) Printed {
	if most > 1000 { // a pattern cannot count far
		return Printed{Like: `[01]*`, Example: "101", Holds: func(text string) bool { return len(text) >= least && len(text) <= most }}
	}
	return Printed{Like: fmt.Sprintf(`[01]{%d,%d}`, least, most), Example: "101"}
}

// printedChecks has a func([]byte) error for each declaration that has been met.
var printedChecks sync.Map

func (c *Column) checkPrinted(text []byte) error {
	check, met := printedChecks.Load(c.declared())
	if !met {
		check, _ = printedChecks.LoadOrStore(c.declared(), c.compilePrinted())
	}
	return check.(func([]byte) error)(text)
}

func (c *Column) compilePrinted() func([]byte) error {
	form, known := c.PrintedAs()
	if !known {
		return func([]byte) error { return nil }
	}
	like, unlike := regexp.MustCompile(`^(`+form.Like+`)$`), regexp.MustCompile(form.Unlike)
	refusal := fmt.Errorf("write it as PostgreSQL prints it, in the style of %q, with no more digits than the column keeps", form.Example)
	if form.Reworded {
		refusal = fmt.Errorf("%w: %w", ErrReworded, refusal)
	}
	return func(text []byte) error {
		if !like.Match(text) || form.Unlike != "" && unlike.Match(text) || form.Holds != nil && !form.Holds(string(text)) {
			return refusal
		}
		return nil
	}
}
