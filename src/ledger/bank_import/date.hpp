#pragma once

#include <array>
#include <chrono>
#include <optional>
#include <string>

namespace larkspur::bank_import {

using Date = std::chrono::sys_days;

// How to read a date such as 01-02-03.
enum class DateOrder { kDayFirst, kMonthFirst, kYearFirst };
inline constexpr std::array kDateOrders = {DateOrder::kDayFirst, DateOrder::kMonthFirst,
                                           DateOrder::kYearFirst};

// By the value of DateOrder.
inline constexpr std::array kDateOrderNames = {"day-first", "month-first", "year-first"};

std::optional<DateOrder> parse_date_order(std::string_view name);

// A `year` below 100 counts from 2000. Returns nothing for a date that does not exist.
std::optional<Date> make_date(int year, int month, int day);

// Parses "2027-01-08", "20270108", "8.1.27", "01/08/2027", "8 Jan 2027" or "Jan 8, 2027", and
// ignores a time after it. `order` applies only where `text` does not show its own. Unless it
// `is_stated` by a profile, it also yields to custom: periods mean day-first, and only hyphens
// allow year-first.
std::optional<Date> parse_date(std::string_view text, DateOrder order = DateOrder::kDayFirst,
                               bool is_stated = false);

// Returns whether `text` is a date in any order.
bool is_date(std::string_view text);

// Returns whether the lower-case `word` is the English name of a month or weekday, or its start.
bool is_calendar_word(std::string_view word);

std::string format_date(Date date);

}  // namespace larkspur::bank_import
