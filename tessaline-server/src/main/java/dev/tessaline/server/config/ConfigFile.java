package dev.tessaline.server.config;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/**
 * Applies a config file to a command. A line is {@code name = value}, where {@code name} is a flag without its dashes.
 * Each line becomes that flag, so that both forms share one definition and one validation.
 */
public final class ConfigFile {
    private static final Pattern SETTING_PATTERN = Pattern.compile("([\\w.-]+)\\s*=\\s*(.*)");
    private static final Pattern QUOTED_VALUE_PATTERN = Pattern.compile("([\"'])(.*?)\\1(?:\\s+#.*)?");
    private static final Pattern TRAILING_COMMENT_PATTERN = Pattern.compile("(?:^|\\s+)#.*");

    /** Unbalanced or typographic quotes, shell expansions, an INI comment, or white space that is not ASCII. */
    private static final Pattern AMBIGUOUS_PATH_PATTERN = Pattern.compile("^[\"'\\p{Pi}\\p{Pf}~$\\h]|\\h;|\\h$");

    private static final Set<String> COMMAND_LINE_ONLY_FLAGS = Set.of("--config", "--help", "--version");

    private record Setting(String location, String name, String value, boolean quoted) {
        String getFlag() {
            return "--" + name;
        }

        String toArgument() {
            return getFlag() + "=" + value;
        }
    }

    private ConfigFile() {}

    /** Parses {@code command} again with the settings of {@code file}; the flags that it was given take precedence. */
    public static void applySettings(Path file, CommandLine command) {
        ParseResult flags = command.getParseResult();
        List<String> arguments = new ArrayList<>();
        for (OptionSpec option : flags.matchedOptionsSet()) {
            option.originalStringValues().forEach(value -> arguments.add(option.longestName() + "=" + value));
        }
        for (Setting setting : readSettings(file)) {
            validateSetting(setting, command);
            if (!flags.hasMatchedOption(setting.getFlag())) {
                arguments.add(setting.toArgument());
            }
        }
        command.parseArgs(arguments.toArray(String[]::new));
    }

    private static Collection<Setting> readSettings(Path file) {
        List<String> lines = TextFiles.readText("--config", file).lines().toList();
        Map<String, Setting> settingsByName = new LinkedHashMap<>();
        for (int index = 0; index < lines.size(); index++) {
            String line = lines.get(index).strip();
            if (line.isEmpty() || line.startsWith("#")) {
                continue;
            }
            Setting setting = parseSetting("%s line %d".formatted(file, index + 1), line);
            if (settingsByName.put(setting.name(), setting) != null) {
                throw new ConfigurationException(
                        "%s: setting '%s' appears twice".formatted(setting.location(), setting.name()));
            }
        }
        return settingsByName.values();
    }

    private static Setting parseSetting(String location, String line) {
        Matcher matcher = SETTING_PATTERN.matcher(line);
        if (!matcher.matches()) {
            // The line is not quoted in the message because it may contain a secret.
            throw new ConfigurationException(location + ": expected 'name = value'");
        }
        Matcher quotedValue = QUOTED_VALUE_PATTERN.matcher(matcher.group(2));
        String value = quotedValue.matches()
                ? quotedValue.group(2)
                : TRAILING_COMMENT_PATTERN.matcher(matcher.group(2)).replaceFirst("");
        return new Setting(location, matcher.group(1), value, quotedValue.matches());
    }

    private static void validateSetting(Setting setting, CommandLine command) {
        if (command.getCommandSpec().findOption(setting.getFlag()) == null
                || COMMAND_LINE_ONLY_FLAGS.contains(setting.getFlag())) {
            throw new ConfigurationException("%s: unknown setting '%s'; `tessaline %s --help` lists the settings"
                    .formatted(setting.location(), setting.name(), command.getCommandName()));
        }
        if (setting.value().isEmpty()) {
            throw new ConfigurationException(
                    "%s: setting '%s' has no value".formatted(setting.location(), setting.name()));
        }
        // A node would create the misread directory, and start in it without its data.
        if (command.getCommandSpec().findOption(setting.getFlag()).type() == Path.class
                && !setting.quoted()
                && AMBIGUOUS_PATH_PATTERN.matcher(setting.value()).find()) {
            throw new ConfigurationException(
                    "%s: setting '%s' is ambiguous, got <%s>; ~ and $ are not expanded, only ' #' starts a comment, and a path that is meant as written needs straight quotes around it"
                            .formatted(setting.location(), setting.name(), setting.value()));
        }
        try {
            command.parseArgs(setting.toArgument());
        } catch (ParameterException failure) {
            throw new ConfigurationException(setting.location() + ": " + failure.getMessage(), failure);
        }
    }
}
