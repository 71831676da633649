package side

import "context"

// FindProblems gathers what some checks find, and fails if one of them does.
func FindProblems(ctx context.Context, finders ...func(context.Context) ([]Problem, error)) (problems []Problem, err error) {
	for _, find := range finders {
		more, err := find(ctx)
		if err != nil {
			return nil, err
		}
		problems = append(problems, more...)
	}
	return problems, nil
}
