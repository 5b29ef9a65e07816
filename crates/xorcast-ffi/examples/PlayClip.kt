// Lists the catalog, and gives a player one clip while it arrives.
// Arguments: cluster.toml phone.token phone-data opening-goal ffplay -autoexit {url}

import java.io.File
import java.time.Duration
import kotlin.system.exitProcess
import kotlinx.coroutines.runBlocking
import uniffi.xorcast.Phone
import uniffi.xorcast.PhoneOptions
import uniffi.xorcast.Radio

/** Returns the player's exit status. Closing the stream releases its version. */
private suspend fun playClip(phone: Phone, clipId: String, playerCommand: List<String>): Int =
    phone.openStream(clipId, allowsLowRendition = true).use { stream ->
        println("playing the ${stream.getRendition().name.lowercase()} rendition")
        val command: List<String> = playerCommand.map { argument -> argument.replace("{url}", stream.getUrl()) }
        val player: Process = ProcessBuilder(command).inheritIO().start()
        stream.waitForClip().use { clip -> println("downloaded: ${clip.getSourceBytes()}") }
        player.waitFor()
    }

fun main(arguments: Array<String>): Unit = runBlocking {
    val (configPath, tokenPath, dataDirectory, clipId) = arguments
    val (clusterConfig, token) = listOf(configPath, tokenPath).map { path -> File(path).readText() }
    val phone: Phone = Phone.start(PhoneOptions(clusterConfig, token, dataDirectory, 0u, 1_500_000_000u, Radio.Bus))
    phone.getCatalog().use { catalog ->
        catalog.waitUntilSynchronized(Duration.ofSeconds(10))
        for (clip in catalog.listClips()) {
            println("${clip.clipId}: ${clip.title ?: "no title"}, ${clip.mediaType}, ${clip.sizeBytes} bytes")
        }
    }
    val exitStatus: Int = playClip(phone, clipId, arguments.drop(4).ifEmpty { listOf("ffplay", "-autoexit", "{url}") })
    phone.stop()
    exitProcess(exitStatus)
}
