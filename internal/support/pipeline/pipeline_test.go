package pipeline

import (
	"context"
	"errors"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestRunReturnsTheErrorOfTheEarliestValue(t *testing.T) {
	errProduce, errConsume, errInterrupt := errors.New("produce"), errors.New("consume"), errors.New("interrupt")
	const never, queueLength = math.MaxInt, 2
	for name, test := range map[string]struct {
		produceFailsAt, consumeFailsAt, interruptAt int
		expectedErr                                 error
		minCount, maxCount                          int
	}{
		"producer fails":              {10, never, never, errProduce, 10, 10},
		"consumer fails":              {never, 5, never, errConsume, 5, 5},
		"consumer fails at the last":  {10, 9, never, errConsume, 9, 9},
		"context ends before the end": {never, never, 5, errInterrupt, 6, 7 + queueLength},
	} {
		t.Run(name, func(t *testing.T) {
			// synctest fails the test if the producer's goroutine is left behind.
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancelCause(t.Context())
				defer cancel(nil)
				consumedCount := 0
				err := Run(ctx, queueLength, func(_ context.Context, emit func(int) error) error {
					for value := range test.produceFailsAt {
						if err := emit(value); err != nil {
							return err
						}
					}
					return errProduce
				}, func(value int) error {
					synctest.Wait() // The producer is now as far ahead as it can be.
					switch {
					case value != consumedCount:
						t.Errorf("value is %d, expected %d", value, consumedCount)
					case value == test.consumeFailsAt:
						return errConsume
					case value == test.interruptAt:
						cancel(errInterrupt)
					}
					consumedCount++
					return nil
				})
				if !errors.Is(err, test.expectedErr) || consumedCount < test.minCount || consumedCount > test.maxCount {
					t.Errorf("consumed %d values with error %v, expected %d to %d with %v", consumedCount, err, test.minCount, test.maxCount, test.expectedErr)
				}
			})
		})
	}
}

func TestMapConvertsConcurrentlyAndConsumesInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const failingValue, queueLength = 6, 8
		errConvert, startTime := errors.New("convert"), time.Now()
		var consumed []int
		err := Map(t.Context(), queueLength, func(_ context.Context, emit func(int) error) error {
			for value := range queueLength {
				if err := emit(value); err != nil {
					return err
				}
			}
			return nil
		}, func(value int) (int, error) {
			time.Sleep(time.Duration(queueLength-value) * time.Second) // Later values finish first.
			if value == failingValue {
				return 0, errConvert
			}
			return 10 * value, nil
		}, func(value int) error {
			consumed = append(consumed, value)
			return nil
		})
		if expected := []int{0, 10, 20, 30, 40, 50}; !errors.Is(err, errConvert) || !slices.Equal(consumed, expected) {
			t.Errorf("consumed %v with error %v, expected %v with %v", consumed, err, expected, errConvert)
		}
		if elapsed := time.Since(startTime); elapsed != queueLength*time.Second {
			t.Errorf("Map took %v, expected the %d s of the slowest conversion", elapsed, queueLength)
		}
	})
}

func TestMapStartsNoConversionAfterAFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errConvert, start := errors.New("convert"), time.Now()
		err := Map(t.Context(), 2, func(_ context.Context, emit func(int) error) (err error) {
			for err == nil {
				err = emit(0)
			}
			return err
		}, func(int) (int, error) {
			time.Sleep(time.Second)
			return 0, errConvert
		}, func(int) error { return nil })
		if !errors.Is(err, errConvert) || time.Since(start) != time.Second {
			t.Fatalf("Map returned %v after %v, expected the first error after 1s", err, time.Since(start))
		}
	})
}
