package spec

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

const (
	maxSlowdownPercent = 1000
	mostDaysToFinish   = 1000
)

// ParseSlowdown reads a percentage such as 10%, or off, which is 0.
func ParseSlowdown(text string) (percent int, err error) {
	if text == "off" {
		return 0, nil
	}
	number, marked := strings.CutSuffix(text, "%")
	if percent, err = strconv.Atoi(strings.TrimSpace(number)); err != nil || !marked || percent < 1 || percent > maxSlowdownPercent {
		return 0, errors.New("a slowdown is a whole percentage from 1% to 1000%, or off")
	}
	return percent, nil
}

// ParseFinishWithin reads a time such as 90m, 12h or 3d, or off, which is 0.
func ParseFinishWithin(text string) (time.Duration, error) {
	const day = 24 * time.Hour
	if text == "off" {
		return 0, nil
	}
	within, _ := time.ParseDuration(text)
	if number, inDays := strings.CutSuffix(text, "d"); inDays {
		days, _ := strconv.Atoi(number)
		within = time.Duration(min(max(days, 0), mostDaysToFinish+1)) * day
	}
	if within < time.Second || within > mostDaysToFinish*day {
		return 0, errors.New("the time to finish is from 1s to 1000d, such as 90m, 12h or 3d, or off")
	}
	return within, nil
}

// FormatSlowdown is the reverse of ParseSlowdown.
func FormatSlowdown(percent int) string {
	if percent == 0 {
		return "off"
	}
	return fmt.Sprint(percent, "%")
}
