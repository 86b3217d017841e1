package dev.tessaline.server.cli;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.backup.KeyReplacer;
import dev.tessaline.server.admin.Json;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BackupRestoreCommandTest {
    @Test
    void undecidedKeysFailTheCommandWhichCountsAllAndNamesTheFirstHundred() {
        KeyReplacer.Result total = IntStream.rangeClosed(1, 150)
                .mapToObj(index -> new KeyReplacer.Result(1, 0, 0, 0, 1, List.of("vehicle:" + index), 0))
                .map(result -> Json.decodeDocument(Json.encodeDocument(result), KeyReplacer.Result.class))
                .reduce(KeyReplacer.Result.EMPTY, KeyReplacer.Result::add);

        assertThatThrownBy(() -> BackupRestoreCommand.checkNoUndecidedKeys(total, "the summary"))
                .isInstanceOf(CliException.class)
                .hasMessageContainingAll("150 keys", "vehicle:1\n", "vehicle:100\n", "the summary")
                .hasMessageNotContaining("vehicle:101");
    }

    @Test
    void unfinishedWritesFailTheCommandOnlyWhileANodeIsDown() {
        var part = new KeyReplacer.Result(3, 0, 0, 0, 0, List.of(), 2);
        KeyReplacer.Result total = part.add(part);

        assertThatThrownBy(() -> BackupRestoreCommand.checkNoUnfinishedWrites(total, List.of("a1"), "the summary"))
                .isInstanceOf(CliException.class)
                .hasMessageContainingAll("4 keys", "a1", "repeat this command", "the summary");
        assertThatNoException().isThrownBy(() -> {
            BackupRestoreCommand.checkNoUnfinishedWrites(total, List.of(), "");
            BackupRestoreCommand.checkNoUnfinishedWrites(KeyReplacer.Result.EMPTY, List.of("a1"), "");
        });
    }
}
