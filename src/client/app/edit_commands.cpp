#include "client/app/edit_commands.hpp"

#include "client/app/link_argument.hpp"
#include "client/app/path_output.hpp"
#include "client/catalog/edit_history.hpp"
#include "common/cli/options.hpp"

namespace larkspur::client_app {
namespace {

std::string describe_edit(const std::string& name, const wire::CatalogEdit& edit) {
  const std::string path = escape_text(name + "/" + edit.path());
  if (edit.kind() == wire::CatalogEdit::KIND_MOVE)
    return fmt::format("Moved '{}' to '{}'.", path, escape_text(name + "/" + edit.new_path()));
  if (has_numbered_entry(edit)) {
    return fmt::format("{} '{}'. A name that is in use got a number: '{}'.",
                       edit.kind() == wire::CatalogEdit::KIND_RESTORATION
                           ? "Restored what was removed at"
                           : "Moved back",
                       path, escape_text(name + "/" + edit.new_path()));
  }
  if (edit.is_undo()) return fmt::format("Restored what was removed at '{}'.", path);
  return fmt::format(
      "Removed the entry from '{}'. Its chunks stay on the network, nothing is refunded,\nand "
      "earlier links still reach them. `larkspur undo NAME` lists it again.",
      escape_text(name));
}

Task<Result<>> run_edit(CommandContext& context, ProjectEdit edit) {
  const Result<EditOutcome> result = co_await context.account.edit_project(context.job, edit);
  CommandOutput& output = context.report.get_output();
  output.json["paid_amount"] = context.job.get_budget()->paid_amount.value;
  CO_ASSIGN_OR_RETURN(const EditOutcome outcome, result);
  output = {{{"link", outcome.project.link()}, {"paid_amount", outcome.paid_amount.value}},
            fmt::format("{}\nPaid {}. The project's link is now:\n{}",
                        describe_edit(outcome.project.name(), outcome.edit.value()),
                        context.job.format_amount(outcome.paid_amount), outcome.project.link())};
  set_name_member(output.json, "name", outcome.project.name());
  if (has_numbered_entry(*outcome.edit))
    set_name_member(output.json, "numbered_path", outcome.edit->new_path());
  co_return {};
}

}  // namespace

void add_edit_commands(CommandBuilder& builder) {
  const auto arguments = std::make_shared<ProjectEdit>();
  const auto add_command = [&](const char* name, const char* description, const char* example,
                               const char* argument_name, ProjectEdit::Kind kind) -> CLI::App& {
    CLI::App& command = builder.add_action(
        builder.get_root(), name, description, example, [&builder, arguments, kind] {
          arguments->kind = kind;
          return builder.run(Access::kAccount, run_edit, *arguments);
        });
    add_parsed_option(
        command, argument_name, arguments->location, read_link_argument,
        "Starts with a name in the catalog, or a link; - reads it from standard input")
        ->required();
    command
        .add_option("--operation-id", arguments->operation_key,
                    "Any text; the same command with the same ID takes effect only once")
        ->type_name("ID")
        ->check([](const std::string& id) { return id.empty() ? "the ID is empty" : ""; });
    builder.add_spending_options(command);
    builder.add_retry_option(command);
    return command;
  };
  CLI::App& move = add_command("mv", "Move or rename a file or directory within a project",
                               "Film/Dya03 Film/Day03", "PATH", ProjectEdit::Kind::kMove);
  add_parsed_option(move, "NEW_PATH", arguments->destination, read_link_argument,
                    "A new path in the same project, or a directory to move into")
      ->required();
  add_command("rm", "Remove a file or directory from a project; earlier links still reach it",
              "Film/Day03/TEST", "PATH", ProjectEdit::Kind::kRemoval);
  add_command("undo", "Revert a project's latest mv or rm, and keep what was added since", "Film",
              "PROJECT", ProjectEdit::Kind::kUndo);
}

}  // namespace larkspur::client_app
